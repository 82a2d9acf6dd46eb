//! `bifrost cluster`.

use std::net::UdpSocket;

use rustix::process::{Pid, Signal, kill_process};

use super::*;

fn build_cluster_command(launcher: &TestPeer, arguments: &[&str]) -> Command {
    let mut command = launcher.build_command(&[&["cluster", "--json"], arguments].concat());
    command.env("TMPDIR", launcher.directory.path());
    command
}

#[test]
fn edits_of_members_and_a_guest_spread() {
    let launcher = TestPeer::create();
    let output = build_cluster_command(&launcher, &["--peers", "5", "--edits", "5"])
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let lines = output.stdout.lines().skip(1);
    let edits: Vec<Value> = lines
        .map(|line| serde_json::from_str(&line.unwrap()).unwrap())
        .collect();
    assert_eq!(
        edits.iter().filter(|edit| edit["state"] == "saved").count(),
        5,
        "{edits:?}"
    );
    assert!(edits.iter().any(|edit| edit["role"] == "guest"));
}

#[test]
fn no_peer_outlives_the_launcher() {
    for signal in [Signal::INT, Signal::KILL] {
        let mut launcher = TestPeer::create();
        let mut command = build_cluster_command(&launcher, &["--peers", "3"]);
        let process = launcher
            .process
            .insert(command.stdout(Stdio::piped()).spawn().unwrap());
        let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let document: Value = serde_json::from_str(&lines.next().unwrap().unwrap()).unwrap();
        let peers = document["peers"].as_array().unwrap();
        assert_eq!(peers.len(), 3);
        let is_port_free =
            |peer: &Value| UdpSocket::bind(get_text(&peer["listen_address"])).is_ok();
        assert!(!peers.iter().any(is_port_free));
        kill_process(Pid::from_child(process), signal).unwrap();
        assert_eq!(process.wait().unwrap().success(), signal == Signal::INT);
        for peer in peers {
            wait_until("a peer to end", || is_port_free(peer));
            let is_deleted = !std::path::Path::new(get_text(&peer["data_directory"])).exists();
            assert_eq!(is_deleted, signal == Signal::INT);
        }
    }
}
