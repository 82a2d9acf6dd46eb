//! The qBittorrent adapter against real `qbittorrent-nox` processes, on loopback only.

use std::net::TcpListener;

use sha1::{Digest, Sha1};

use super::*;

const FILE_BYTES: usize = 24 << 20;
const PIECE_BYTES: usize = 1 << 18;

/// The upload takes about 12 seconds, so it spans many polls.
const UPLOAD_LIMIT_KIB_PER_SECOND: usize = 2048;

/// The hash is `salt:key` from PBKDF2-HMAC-SHA512 with 100,000 rounds.
const PASSWORD: &str = "test-password";
const PASSWORD_HASH: &str = "@ByteArray(Ymlmcm9zdC10ZXN0c2FsdA==:hDMcJ6s+hAUUXlHkQy1u04fYHIM5n7dg1UwAWtPyYGOXZCoR8JeyQeLOqf4XzGMpbd1CLUG5PY04GdG+Kq3Z8w==)";

struct TorrentClient {
    directory: TempDir,
    process: Child,
    url: String,
    torrent_address: String,
    session_cookie: String,
}

fn find_free_port(host: &str) -> u16 {
    TcpListener::bind((host, 0))
        .unwrap()
        .local_addr()
        .unwrap()
        .port()
}

fn is_qbittorrent_installed() -> bool {
    let is_installed = Command::new("qbittorrent-nox")
        .arg("--version")
        .output()
        .is_ok();
    if !is_installed {
        // Unlike `eprintln!`, this is not captured by the test harness.
        std::io::Write::write_all(
            &mut std::io::stderr(),
            b"skipped: qbittorrent-nox is not installed\n",
        )
        .unwrap();
    }
    is_installed
}

/// Returns the file's content, a torrent without trackers, and its infohash.
fn create_torrent() -> (Vec<u8>, Vec<u8>, String) {
    let content: Vec<u8> = (0..FILE_BYTES).map(|index| (index % 251) as u8).collect();
    let hashes: Vec<u8> = content.chunks(PIECE_BYTES).flat_map(Sha1::digest).collect();
    let header = format!(
        "d6:lengthi{FILE_BYTES}e4:name9:video.bin12:piece lengthi{PIECE_BYTES}e6:pieces{}:",
        hashes.len()
    );
    let info = [header.as_bytes(), &hashes, b"e"].concat();
    let infohash = Sha1::digest(&info)
        .iter()
        .map(|byte| format!("{byte:02x}"))
        .collect();
    (content, [b"d4:info", &info[..], b"e"].concat(), infohash)
}

impl TorrentClient {
    /// Starts a client on `host`, with everything off that would contact another machine.
    fn start(host: &str) -> Self {
        let directory = TempDir::new().unwrap();
        let (torrent_port, web_port) = (find_free_port(host), find_free_port(host));
        let save_path = directory.path().display();
        let config = format!(
            r#"[LegalNotice]
Accepted=true
[Meta]
MigrationVersion=4
[Network]
PortForwardingEnabled=false
[BitTorrent]
Session\DHTEnabled=false
Session\LSDEnabled=false
Session\PeXEnabled=false
Session\BTProtocol=TCP
Session\InterfaceAddress={host}
Session\Port={torrent_port}
Session\DefaultSavePath={save_path}
Session\QueueingSystemEnabled=false
Session\IgnoreLimitsOnLAN=false
Session\GlobalUPSpeedLimit={UPLOAD_LIMIT_KIB_PER_SECOND}
[Preferences]
Connection\ResolvePeerCountries=false
Connection\ResolvePeerHostNames=false
WebUI\Address={host}
WebUI\Port={web_port}
WebUI\UseUPnP=false
WebUI\Password_PBKDF2="{PASSWORD_HASH}"
"#
        );
        let config_directory = directory.path().join("qBittorrent/config");
        std::fs::create_dir_all(&config_directory).unwrap();
        std::fs::write(config_directory.join("qBittorrent.conf"), config).unwrap();
        let mut command = Command::new("qbittorrent-nox");
        command
            .arg(format!("--profile={save_path}"))
            .stdin(Stdio::null())
            .stdout(Stdio::null());
        let mut client = Self {
            process: command.spawn().unwrap(),
            directory,
            url: format!("http://{host}:{web_port}"),
            torrent_address: format!("{host}:{torrent_port}"),
            session_cookie: String::new(),
        };
        wait_until("the Web UI", || {
            std::net::TcpStream::connect((host, web_port)).is_ok()
        });
        let reply = client.post_form("auth/login", &format!("username=admin&password={PASSWORD}"));
        let cookie = reply.headers()["set-cookie"].to_str().unwrap();
        client.session_cookie = cookie.split(';').next().unwrap().to_owned();
        let preferences = client.fetch_json("app/preferences", "");
        for name in [
            "dht",
            "lsd",
            "pex",
            "upnp",
            "resolve_peer_countries",
            "web_ui_upnp",
        ] {
            assert_eq!(preferences[name], false, "{name} is on");
        }
        client
    }

    fn post(
        &self,
        path: &str,
        content_type: &str,
        body: &[u8],
    ) -> ureq::http::Response<ureq::Body> {
        let agent: ureq::Agent = ureq::Agent::config_builder()
            .proxy(None)
            .timeout_global(Some(TIMEOUT))
            .build()
            .into();
        let request = agent.post(format!("{}/api/v2/{path}", self.url));
        request
            .header("Cookie", &self.session_cookie)
            .content_type(content_type)
            .send(body)
            .unwrap()
    }

    fn post_form(&self, path: &str, form: &str) -> ureq::http::Response<ureq::Body> {
        self.post(path, "application/x-www-form-urlencoded", form.as_bytes())
    }

    fn fetch_json(&self, path: &str, form: &str) -> Value {
        serde_json::from_reader(self.post_form(path, form).into_body().into_reader()).unwrap()
    }

    /// Adds `torrent`, and waits until it is in `expected_state`.
    fn add_torrent(&self, torrent: &[u8], expected_state: &str) {
        let header = b"--boundary\r\nContent-Disposition: form-data; name=\"torrents\"; filename=\"video.torrent\"\r\nContent-Type: application/x-bittorrent\r\n\r\n";
        let body = [header, torrent, b"\r\n--boundary--\r\n"].concat();
        self.post(
            "torrents/add",
            "multipart/form-data; boundary=boundary",
            &body,
        );
        wait_until(expected_state, || {
            self.get_torrent()["state"] == expected_state
        });
    }

    fn get_torrent(&self) -> Value {
        self.fetch_json("torrents/info", "")[0].clone()
    }

    /// Starts `peer` with this client's address as its own, and an adapter that polls this client.
    fn start_peer(&self, peer: &mut TestPeer, password: &str, expected_state: &str) {
        let config = format!(
            "[qbittorrent]\nurl = \"{}\"\npassword = \"{password}\"\nprobe_hosts = true\n",
            self.url
        );
        std::fs::write(peer.get_path("data/config.toml"), config).unwrap();
        let host = self.torrent_address.split(':').next().unwrap();
        peer.start_with(&["run", "--listen", &format!("{host}:0")]);
        wait_until(expected_state, || {
            peer.get_json("/v1/qbittorrent")["state"] == expected_state
        });
    }
}

impl Drop for TorrentClient {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

#[test]
fn credit_follows_the_bytes_sent_and_no_byte_counts_twice() {
    if !is_qbittorrent_installed() {
        return;
    }
    let [seeder, leecher] = ["127.0.0.2", "127.0.0.3"].map(TorrentClient::start);
    let [mut uploader, mut downloader] = [TestPeer::create(), TestPeer::create()];
    uploader.run_json(&["init", "--name", "Test"]);
    seeder.start_peer(&mut uploader, PASSWORD, "connected");
    downloader.run_json(&["join", get_text(&uploader.run_json(&["invite"])["ticket"])]);
    leecher.start_peer(&mut downloader, PASSWORD, "connected");
    let uploader_path = format!(
        "/v1/reputation/{}",
        get_text(&uploader.get_json("/v1/status")["peer_id"])
    );
    let get_credit = || {
        downloader.get_json(&uploader_path)["credit_bytes"]
            .as_u64()
            .unwrap()
    };

    let (content, torrent, infohash) = create_torrent();
    std::fs::write(seeder.directory.path().join("video.bin"), content).unwrap();
    seeder.add_torrent(&torrent, "stalledUP");
    leecher.add_torrent(&torrent, "stalledDL");
    let connect = || {
        leecher.post_form(
            "torrents/addPeers",
            &format!("hashes={infohash}&peers={}", seeder.torrent_address),
        )
    };
    connect();
    wait_until("credit for a third of the file", || {
        2 * get_credit() > FILE_BYTES as u64 / 3
    });

    // libtorrent restores the connection's counters after this reconnection.
    let is_version_4 = leecher
        .post_form("app/version", "")
        .body_mut()
        .read_to_string()
        .unwrap()
        .starts_with("v4");
    let [stop_path, start_path] = if is_version_4 {
        ["torrents/pause", "torrents/resume"]
    } else {
        ["torrents/stop", "torrents/start"]
    };
    leecher.post_form(stop_path, "hashes=all");
    // A seeder that still has the old connection refuses the new one, and the retry takes 60 s.
    wait_until("the disconnection", || {
        leecher.get_torrent()["num_seeds"] == 0 && seeder.get_torrent()["num_leechs"] == 0
    });
    leecher.post_form(start_path, "hashes=all");
    // libtorrent does not redial an address for 60 s, and for 120 s after a refused attempt.
    wait_with_timeout(Duration::from_secs(240), "the end of the download", || {
        connect();
        leecher.get_torrent()["progress"] == 1
    });

    wait_until("the disconnection of two seeds", || {
        leecher.get_torrent()["num_seeds"] == 0 && seeder.get_torrent()["num_leechs"] == 0
    });
    for (peer, direction) in [
        (&downloader, "downloaded_bytes"),
        (&uploader, "uploaded_bytes"),
    ] {
        wait_until("all observed bytes to be attributed", || {
            peer.run_json(&["qbittorrent"])["unknown_address"][direction] == 0
        });
        let logged_bytes = peer.get_json("/v1/transfers")["totals"][direction]
            .as_u64()
            .unwrap();
        println!("{direction}: {logged_bytes} logged for a file of {FILE_BYTES}");
        // The end of each connection is missed, and blocks in flight at the pause are sent again.
        // Counting the restored counters again would add at least a third of the file.
        assert!((FILE_BYTES / 2..FILE_BYTES * 17 / 16).contains(&(logged_bytes as usize)));
    }
    let downloaded_bytes = downloader.get_json("/v1/transfers")["totals"]["downloaded_bytes"]
        .as_u64()
        .unwrap();
    assert_eq!(get_credit(), downloaded_bytes / 2);
    wait_until("the uploader's report", || {
        downloader.get_json(&uploader_path)["reason_code"] == "too_few_votes"
    });
}

#[test]
fn wrong_password_stops_the_adapter_and_not_the_peer() {
    if !is_qbittorrent_installed() {
        return;
    }
    let client = TorrentClient::start("127.0.0.4");
    let mut peer = TestPeer::create();
    peer.run_json(&["init", "--name", "Test"]);
    client.start_peer(&mut peer, "wrong", "login_failed");
    assert!(
        get_text(&peer.run_json(&["qbittorrent"])["error"]).contains("refused the credentials")
    );
    assert_eq!(peer.get_json("/v1/status")["state"], "ready");
}

#[test]
fn url_with_credentials_or_another_scheme_is_refused() {
    let peer = TestPeer::create();
    peer.run_json(&["init", "--name", "Test"]);
    for url in [
        "https://127.0.0.1:1",
        "127.0.0.1:1",
        "http://admin:secret@127.0.0.1:1",
    ] {
        std::fs::write(
            peer.get_path("data/config.toml"),
            format!("qbittorrent.url = \"{url}\""),
        )
        .unwrap();
        peer.assert_command_fails(&RUN_ARGUMENTS, 2, "qbittorrent.url must have the form");
    }
}
