//! Mouse and keyboard events that WebDriver's element commands cannot express.

use anyhow::Result;
use serde_json::{Value, json};

use super::webdriver::{Browser, retry_until_ok};

impl Browser {
    /// Returns the center of the first button with `label`.
    pub fn locate_button(&self, label: &str) -> Result<Value> {
        let script = format!(
            "const button = [...document.querySelectorAll('button')].find((b) => b.textContent === {});
            button.scrollIntoView({{ block: 'nearest' }});
            const box = button.getBoundingClientRect();
            return {{ x: box.x + box.width / 2, y: box.y + box.height / 2 }};",
            json!(label)
        );
        retry_until_ok(|| self.run_script(&script))
    }

    /// `click_count` is 2 for the second click of a double click.
    pub fn click_point(&self, point: &Value, click_count: u32) -> Result<()> {
        for event_type in ["mousePressed", "mouseReleased"] {
            let event = json!({
                "type": event_type, "x": point["x"], "y": point["y"],
                "button": "left", "clickCount": click_count,
            });
            self.send_devtools_command("Input.dispatchMouseEvent", event)?;
        }
        Ok(())
    }

    /// Sends one automatic repeat of the Enter key.
    pub fn repeat_enter_key(&self) -> Result<()> {
        let event = json!({
            "type": "keyDown", "key": "Enter", "text": "\r",
            "windowsVirtualKeyCode": 13, "autoRepeat": true,
        });
        self.send_devtools_command("Input.dispatchKeyEvent", event)?;
        Ok(())
    }

    /// Returns the number of requests other than `GET` that the page starts during `action`.
    pub fn count_writes(&self, action: impl FnOnce() -> Result<()>) -> Result<Value> {
        self.run_script(
            "window.writeCount = 0;
            window.originalFetch ??= fetch;
            window.fetch = (path, options) => {
                writeCount += (options.method ?? 'GET') !== 'GET';
                return originalFetch(path, options);
            };",
        )?;
        action()?;
        self.run_script("return writeCount")
    }
}
