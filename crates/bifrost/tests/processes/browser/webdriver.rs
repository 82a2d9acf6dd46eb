//! Headless Chromium, driven through ChromeDriver's WebDriver API.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, geteuid, kill_process_group};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::TIMEOUT;

/// The WebDriver code of the Enter key.
pub const ENTER_KEY: &str = "\u{e007}";
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const ELEMENT_KEY: &str = "element-6066-11e4-a52e-4f735466cecf";
const CHROMIUM_ARGUMENTS: [&str; 11] = [
    "--headless",
    "--hide-scrollbars",
    "--disable-gpu",
    "--disable-quic",
    "--disable-dev-shm-usage",
    "--no-first-run",
    "--no-proxy-server",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    // No name resolves, so the browser can reach nothing but loopback.
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
];

/// One browser profile. Dropping it ends the driver and the browser.
pub struct Browser {
    driver: Child,
    agent: ureq::Agent,
    base_url: String,
    profile_directory: TempDir,
}

fn find_program(name: &str) -> Option<PathBuf> {
    std::env::split_paths(&std::env::var_os("PATH")?)
        .map(|directory| directory.join(name))
        .find(|path| path.is_file())
}

/// Repeats `attempt` until it succeeds, and returns its last error after [`TIMEOUT`].
pub fn retry_until_ok<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
            result => return result,
        }
    }
}

/// Starts the ChromeDriver `program`, and returns its process and its port.
fn start_driver(program: &Path, temporary_directory: &Path) -> Result<(Child, String)> {
    let mut driver = (Command::new(program).arg("--port=0"))
        .env("TMPDIR", temporary_directory)
        .stdout(Stdio::piped())
        .process_group(0)
        .spawn()?;
    let output = driver.stdout.as_mut().context("no output pipe")?;
    let port = (BufReader::new(output).lines().map_while(Result::ok))
        .find_map(|line| Some(line.split_once("successfully on port ")?.1.replace('.', "")));
    match port {
        Some(port) => Ok((driver, port)),
        None => anyhow::bail!("chromedriver printed no port: {}", driver.wait()?),
    }
}

impl Browser {
    /// Returns `None` unless `chromium` and `chromedriver` are in `PATH`.
    pub fn launch() -> Result<Option<Self>> {
        let Some((chromium, driver)) = find_program("chromium").zip(find_program("chromedriver"))
        else {
            return Ok(None);
        };
        let profile_directory = tempfile::tempdir()?;
        let configuration = ureq::Agent::config_builder().proxy(None);
        // ChromeDriver picks a port that is free for IPv6, and exits if it is in use for IPv4.
        let (driver, port) = retry_until_ok(|| start_driver(&driver, profile_directory.path()))?;
        let mut browser = Self {
            driver,
            agent: (configuration.http_status_as_error(false))
                .timeout_global(Some(TIMEOUT))
                .build()
                .into(),
            base_url: format!("http://127.0.0.1:{port}/session"),
            profile_directory,
        };
        let mut arguments = CHROMIUM_ARGUMENTS.map(String::from).to_vec();
        let profile_path = browser.profile_directory.path().join("profile");
        arguments.push(format!("--user-data-dir={}", profile_path.display()));
        if geteuid().is_root() {
            arguments.push("--no-sandbox".to_owned());
        }
        let capabilities = json!({ "capabilities": { "alwaysMatch": {
            "goog:chromeOptions": { "binary": chromium, "args": arguments },
            "goog:loggingPrefs": { "browser": "SEVERE" },
        } } });
        let session = browser.send_command("", capabilities)?;
        browser.base_url += &format!("/{}", session["sessionId"].as_str().context("no id")?);
        Ok(Some(browser))
    }

    fn send_command(&self, path: &str, body: Value) -> Result<Value> {
        let url = format!("{}{path}", self.base_url);
        let response = self.agent.post(url).send(body.to_string())?;
        let status = response.status();
        let mut reply: Value = serde_json::from_reader(response.into_body().into_reader())?;
        ensure!(status.is_success(), "{body}: {}", reply["value"]["message"]);
        Ok(reply["value"].take())
    }

    pub fn send_devtools_command(&self, name: &str, parameters: Value) -> Result<Value> {
        let body = json!({ "cmd": name, "params": parameters });
        self.send_command("/goog/cdp/execute", body)
    }

    /// Opens `url` in a new window, selects that window, and returns its handle.
    pub fn open_window(&self, url: &str) -> Result<Value> {
        let handle =
            self.send_command("/window/new", json!({ "type": "window" }))?["handle"].take();
        self.select_window(&handle)?;
        self.set_display(1200, 800, "light")?;
        self.send_command("/url", json!({ "url": url }))?;
        Ok(handle)
    }

    pub fn select_window(&self, handle: &Value) -> Result<()> {
        self.send_command("/window", json!({ "handle": handle }))?;
        Ok(())
    }

    pub fn set_display(&self, width: u32, height: u32, color_scheme: &str) -> Result<()> {
        let metrics =
            json!({ "width": width, "height": height, "deviceScaleFactor": 1, "mobile": false });
        self.send_devtools_command("Emulation.setDeviceMetricsOverride", metrics)?;
        let features = [json!({ "name": "prefers-color-scheme", "value": color_scheme })];
        self.send_devtools_command(
            "Emulation.setEmulatedMedia",
            json!({ "features": features }),
        )?;
        Ok(())
    }

    /// Runs `script` as the body of a function, and awaits its result.
    pub fn run_script(&self, script: &str) -> Result<Value> {
        self.send_command("/execute/sync", json!({ "script": script, "args": [] }))
    }

    pub fn reload_page(&self) -> Result<()> {
        self.send_command("/refresh", json!({})).map(drop)
    }

    pub fn navigate_to_route(&self, route: &str) -> Result<()> {
        self.run_script(&format!(
            "document.querySelector('main').replaceChildren();
            const previousHash = location.hash;
            location.hash = {};
            if (location.hash === previousHash) dispatchEvent(new Event('hashchange'));",
            json!(route)
        ))?;
        Ok(())
    }

    /// Returns the visible text of the page, once `predicate` holds for it.
    pub fn wait_for_page(&self, predicate: impl Fn(&str) -> bool) -> Result<String> {
        retry_until_ok(|| {
            let script =
                "return document.querySelector('main[aria-busy]') ? '' : document.body.innerText";
            let text = self.run_script(script)?.as_str().unwrap_or("").to_owned();
            ensure!(
                !text.is_empty() && predicate(&text),
                "the page shows:\n{text}"
            );
            Ok(text)
        })
    }

    pub fn wait_for_text(&self, expected_text: &str) -> Result<String> {
        (self.wait_for_page(|text| text.contains(expected_text)))
            .with_context(|| format!("waiting for {expected_text:?}"))
    }

    /// Sends `command` to the first match of `xpath`, once there is one that accepts it.
    fn send_element_command(&self, xpath: &str, command: &str, body: Value) -> Result<()> {
        retry_until_ok(|| {
            let element =
                self.send_command("/element", json!({ "using": "xpath", "value": xpath }))?;
            let id = element[ELEMENT_KEY].as_str().context("no element id")?;
            self.send_command(&format!("/element/{id}/{command}"), body.clone())?;
            Ok(())
        })
    }

    /// Activates the link or the button with `label` by keyboard. An open dialog has precedence.
    pub fn press_control(&self, label: &str) -> Result<()> {
        let scope = "(//dialog | //main[not(//dialog)])";
        let xpath = format!("{scope}//*[self::a or self::button][.={}]", json!(label));
        self.send_element_command(&xpath, "value", json!({ "text": ENTER_KEY }))
    }

    /// Types `text` at the end of the field with `name`.
    pub fn type_text(&self, name: &str, text: &str) -> Result<()> {
        let xpath = format!("(//*[@name='{name}'])[last()]");
        self.send_element_command(&xpath, "value", json!({ "text": text }))
    }

    pub fn replace_text(&self, name: &str, text: &str) -> Result<()> {
        self.send_element_command(
            &format!("(//*[@name='{name}'])[last()]"),
            "clear",
            json!({}),
        )?;
        self.type_text(name, text)
    }

    /// Returns the visible part of the page as a PNG file.
    pub fn capture_screenshot(&self) -> Result<Vec<u8>> {
        let reply = self.send_devtools_command("Page.captureScreenshot", json!({}))?;
        let text = reply["data"].as_str().context("no image data")?;
        Ok(data_encoding::BASE64.decode(text.as_bytes())?)
    }

    /// Lists script errors and policy violations. Error replies of the API are left out.
    pub fn list_errors(&self) -> Result<Vec<Value>> {
        let entries = self.send_command("/se/log", json!({ "type": "browser" }))?;
        let entries = entries
            .as_array()
            .context("the log is not an array")?
            .iter();
        Ok((entries
            .filter(|entry| entry["source"] != "network")
            .cloned())
        .collect())
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // The group may have ended already.
        let _ = kill_process_group(Pid::from_child(&self.driver), Signal::KILL);
        let _ = self.driver.wait();
    }
}
