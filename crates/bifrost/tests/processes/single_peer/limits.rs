//! Clients that stall or never finish cannot stop the peer, or delay other clients.

use std::io::{Read, Write};
use std::net::TcpStream;

use super::*;

/// The server answers 100 once the handler waits for the body.
const UPLOAD_HEADERS: &str = "content-length: 100000000\r\nexpect: 100-continue\r\n";

fn open_connection(peer: &TestPeer) -> TcpStream {
    let stream = TcpStream::connect(peer.url.strip_prefix("http://").unwrap()).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    stream
}

fn send_head(peer: &TestPeer, call: &str, headers: &str) -> TcpStream {
    let (mut stream, authorization) = (open_connection(peer), peer.get_authorization());
    let head = format!(
        "{call} HTTP/1.1\r\nhost: localhost\r\nauthorization: {authorization}\r\n{headers}\r\n"
    );
    stream.write_all(head.as_bytes()).unwrap();
    stream
}

/// Returns a connection whose reply has `expected_status`, and is otherwise unread.
fn start_call(peer: &TestPeer, call: &str, headers: &str, expected_status: &str) -> TcpStream {
    let (mut stream, mut status_line) = (send_head(peer, call, headers), [0; 12]);
    stream.read_exact(&mut status_line).unwrap();
    assert_eq!(
        str::from_utf8(&status_line[9..]),
        Ok(expected_status),
        "{call}"
    );
    stream
}

fn import_rows(peer: &TestPeer, numbers: std::ops::Range<u32>) {
    let synopsis = "text ".repeat(3000);
    let format_row = |number| format!("{number:040x},Film,{synopsis}\n");
    let rows = String::from_iter(numbers.clone().map(format_row));
    let reply = peer.send(
        "POST",
        "/v1/import?format=csv",
        format!("video_id,title,synopsis\n{rows}").as_bytes(),
    );
    assert_eq!(reply.parse_json()["created_count"], numbers.len());
}

#[test]
fn stalled_calls_get_a_few_slots_and_delay_no_other_call() {
    let peer = TestPeer::start_founder();
    let start_upload = |path| start_call(&peer, &format!("POST {path}"), UPLOAD_HEADERS, "100");
    let mut streams = vec![start_upload("/v1/import")];
    import_rows(&peer, 0..1500);
    streams.extend(["/v1/import"; 3].map(start_upload));
    streams.extend(["/v1/infohash"; 4].map(start_upload));
    streams.extend([(); 4].map(|()| start_call(&peer, "GET /v1/export", "", "200")));
    let calls = [
        ("POST", "/v1/import"),
        ("POST", "/v1/infohash"),
        ("GET", "/v1/export"),
    ];
    for (method, path) in calls {
        let reply = peer.send(method, path, b"");
        reply.assert_problem(503, "limit of 4 concurrent calls");
        assert_eq!(reply.headers["retry-after"], "1");
    }
    for _ in 0..100 {
        send_head(&peer, "GET /v1/search?q=film", "");
    }
    assert_eq!(peer.send("GET", "/v1/changes", b"").status, 200);
    peer.run_edit(&["edit", VIDEO_ID, "--title", "Harbor"]);

    drop(streams);
    for (method, path) in calls.into_iter().chain([("GET", "/v1/search?q=harbor")]) {
        let headers = [("Authorization", &*peer.get_authorization())];
        wait_until(path, || {
            peer.open_request(method, path, &headers, b"").status() != 503
        });
    }
}

#[test]
fn idle_connections_leave_file_descriptors_for_the_store_and_for_new_clients() {
    let mut peer = TestPeer::create();
    peer.run_json(&["init", "--name", "Test"]);
    let mut command = Command::new("sh");
    command
        .args([
            "-c",
            "ulimit -n 128 && exec \"$@\"",
            "sh",
            env!("CARGO_BIN_EXE_bifrost"),
        ])
        .args(RUN_ARGUMENTS)
        .env("BIFROST_DATA_DIR", peer.get_path("data"));
    peer.start_command(command);
    let _streams = Vec::from_iter((0..150).map(|_| open_connection(&peer)));
    import_rows(&peer, 0..1000);
    assert_eq!(peer.get_json("/v1/status")["write_error"], Value::Null);
}

#[test]
fn export_is_refused_over_a_protocol_that_cannot_report_an_abort() {
    let peer = TestPeer::start_founder();
    let (mut stream, authorization) = (open_connection(&peer), peer.get_authorization());
    let head = format!(
        "GET /v1/export HTTP/1.0\r\nhost: localhost\r\nauthorization: {authorization}\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).unwrap();
    let mut reply = String::new();
    stream.read_to_string(&mut reply).unwrap();
    assert!(reply.starts_with("HTTP/1.0 400"), "{reply}");
}
