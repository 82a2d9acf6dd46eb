//! Exit codes and error messages say what happened, and reveal no secret.

use std::os::unix::fs::PermissionsExt;

use super::*;

#[test]
fn command_whose_peer_stops_after_publishing_does_not_advise_a_retry() {
    let mut peer = TestPeer::start_founder();
    let arguments = ["edit", VIDEO_ID, "--title", "Tide", "--timeout", "600"];
    let command = peer
        .build_command(&arguments)
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    wait_until("the edit", || peer.get_json(VIDEO_PATH)["title"] == "Tide");
    peer.stop();
    let output = command.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("may have been published"));
    peer.assert_command_fails(&arguments, 3, "no peer is running");
}

#[test]
fn closed_output_pipe_keeps_the_exit_code() {
    let peer = TestPeer::start_founder();
    std::fs::write(peer.get_path("bad.csv"), "video_id,title\nbad,Tide\n").unwrap();
    for (arguments, expected_code) in [
        (&["import", "bad.csv"][..], 2),
        (&["edit", VIDEO_ID, "--title", "Tide", "--timeout", "0"], 7),
        (&["status"], 0),
    ] {
        let (_, writer) = std::io::pipe().unwrap();
        let output = peer
            .build_command(arguments)
            .stdout(writer)
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{output:?}");
    }
}

#[test]
fn invalid_arguments_give_a_json_error() {
    let peer = TestPeer::start_founder();
    for argument in ["magnet:?xt=urn:btih:01", "absent.torrent", "--unknown"] {
        let output = peer.run_command(&["--json", "show", argument]);
        assert_eq!(output.status.code(), Some(2));
        let document: Value = serde_json::from_slice(&output.stderr).unwrap();
        assert!(get_text(&document["detail"]).contains(argument));
    }
}

#[test]
fn error_in_the_configuration_prints_no_secret() {
    let peer = TestPeer::create();
    peer.run_json(&["init", "--name", "Test"]);
    for line in ["password = \"73914", "password = 73914", "api_key = x73914"] {
        std::fs::write(
            peer.get_path("data/config.toml"),
            format!("[qbittorrent]\n{line}\n"),
        )
        .unwrap();
        let output = peer.run_command(&RUN_ARGUMENTS);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            message.contains("line 2") && !message.contains("73914"),
            "{message}"
        );
    }
}

#[test]
fn invalid_api_address_and_log_level_are_invalid_input() {
    let peer = TestPeer::create();
    peer.run_json(&["init", "--name", "Test"]);
    for (option, value) in [
        ("--api", "0.0.0.0:1"),
        ("--log-filter", "verbose"),
        ("--log-filter", "warning,lsm_tree=error"),
    ] {
        let arguments = [
            "run",
            "--stop-on-stdin-close",
            "--listen",
            "127.0.0.1:0",
            option,
            value,
        ];
        peer.assert_command_fails(&arguments, 2, value);
    }
}

#[test]
fn key_backup_refuses_a_destination_that_is_not_a_regular_file() {
    let peer = TestPeer::create();
    peer.run_json(&["init", "--name", "Test"]);
    peer.assert_command_fails(&["key", "backup", "/dev/null"], 2, "not a regular file");
    peer.assert_command_fails(&["key", "backup", "/dev/stdout"], 2, "not a regular file");
}

#[test]
fn key_backup_makes_an_existing_copy_private() {
    let peer = TestPeer::create();
    peer.run_json(&["init", "--name", "Test"]);
    peer.run_json(&["key", "backup", "copy"]);
    std::fs::set_permissions(peer.get_path("copy"), PermissionsExt::from_mode(0o644)).unwrap();
    peer.run_json(&["key", "backup", "copy"]);
    assert_eq!(
        peer.get_path("copy")
            .metadata()
            .unwrap()
            .permissions()
            .mode()
            & 0o777,
        0o600
    );
}

#[test]
fn key_is_restored_from_a_pipe() {
    let (original, restored) = (TestPeer::create(), TestPeer::create());
    original.run_json(&["init", "--name", "Test"]);
    let key = std::fs::read(original.get_path("data/identity.key")).unwrap();
    let mut process = (restored.build_command(&["key", "restore", "/dev/stdin"]))
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    std::io::Write::write_all(process.stdin.as_mut().unwrap(), &key).unwrap();
    assert!(process.wait().unwrap().success());
    assert_eq!(
        std::fs::read(restored.get_path("data/identity.key")).unwrap(),
        key
    );
}

#[test]
fn command_reads_the_endpoint_file_again_if_a_crash_has_left_it() {
    let peer = TestPeer::start_founder();
    let (path, listener) = (
        peer.get_path("data/api.json"),
        std::net::TcpListener::bind("127.0.0.1:0").unwrap(),
    );
    std::fs::rename(&path, peer.get_path("current.json")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::fs::write(&path, json!({ "url": url, "token": "old" }).to_string()).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| peer.run_json(&["status"]));
        let (mut stream, _) = listener.accept().unwrap();
        BufReader::new(&stream)
            .lines()
            .find(|line| line.as_ref().unwrap().is_empty());
        std::fs::rename(peer.get_path("current.json"), &path).unwrap();
        std::io::Write::write_all(
            &mut stream,
            b"HTTP/1.1 401 Unauthorized\r\ncontent-length: 0\r\n\r\n",
        )
        .unwrap();
    });
}

#[test]
fn option_that_would_have_no_effect_is_a_usage_error() {
    let (peer, video) = (TestPeer::start_founder(), format!("{:040}", 1));
    for arguments in [
        &["rollback", "allowance", "--since", "all", "-m", "--preview"][..],
        &["edit", &video, "--timeout", "0", "--title", "--json"],
        &["rollback", "allowance", "-m", "--since=1s"],
        &["invite", "--role", "guest", "--uses", "1"],
    ] {
        assert_eq!(
            peer.run_command(arguments).status.code(),
            Some(2),
            "{arguments:?}"
        );
    }
    peer.run_command(&["edit", &video, "--timeout", "0", "--title=--force"]);
    assert_eq!(peer.run_json(&["show", &video])["title"], "--force");
}
