//! Chromium with a phone's screen. `MESHPAY_SCREENSHOTS` names a directory that receives a picture
//! of each step.

use std::io::Cursor;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use fantoccini::actions::{InputSource, MOUSE_BUTTON_LEFT, PointerAction, TouchActions};
use fantoccini::elements::Element;
use fantoccini::key::Key;
use fantoccini::{Client, ClientBuilder, Locator};
use hyper_util::client::legacy::connect::HttpConnector;
use rustix::process::{Signal, kill_process_group};
use serde_json::json;
use tempfile::TempDir;

use crate::support::network::{Node, decode_qr_code, get_text};
use crate::support::process::{Process, TIMEOUT};

const SCREEN_WIDTH: u32 = 360;

pub struct Browser {
    pub client: Client,
    driver: Process,
    _profile: TempDir,
}

impl Drop for Browser {
    fn drop(&mut self) {
        // Chromium outlives a killed chromedriver, but is in its process group.
        kill_process_group(self.driver.get_pid(), Signal::KILL).ok();
    }
}

impl Browser {
    pub async fn open_wallet(node: &Node) -> Self {
        let browser = Self::open_link(&get_text(&node.run_json(&["wallet"])["url"]), &[]).await;
        browser.wait_for_text("You can pay anyone now").await;
        browser
    }

    /// Waits until the owner's page has followed the restarted `node` to its new address.
    pub async fn wait_for_node(&self, node: &Node) {
        let link = get_text(&node.run_json(&["wallet"])["url"]);
        let (origin, _) = link.split_once("/#").unwrap();
        let script =
            "return location.origin === arguments[0] && !!document.querySelector('#screen div')";
        let deadline = Instant::now() + TIMEOUT;
        while self.client.execute(script, vec![json!(origin)]).await.ok() != Some(json!(true)) {
            assert!(Instant::now() < deadline, "the page has not followed the node to {origin}");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Starts Chromium with the further command-line `options`, and opens `url`.
    pub async fn open_link(url: &str, options: &[&str]) -> Self {
        // With port 0, chromedriver picks a free IPv6 port and exits if IPv4 has it in use.
        let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
        let profile = tempfile::tempdir().unwrap();
        let mut command = Command::new("chromedriver");
        command.arg(format!("--port={port}")).env("TMPDIR", profile.path()).process_group(0);
        let driver = Process::spawn(command);
        driver.wait_for_log("started successfully");
        let mut arguments =
            vec!["headless", "disable-gpu", "disable-quic", "disable-component-update"];
        arguments.extend(rustix::process::geteuid().is_root().then_some("no-sandbox"));
        arguments.extend(options);
        let screen = json!({ "width": SCREEN_WIDTH, "height": 740, "pixelRatio": 2 });
        let options = json!({ "args": arguments, "mobileEmulation": { "deviceMetrics": screen } });
        let client = ClientBuilder::new(HttpConnector::new())
            .capabilities([("goog:chromeOptions".to_owned(), options)].into_iter().collect())
            .connect(&format!("http://127.0.0.1:{port}"))
            .await
            .unwrap();
        let browser = Self { client, driver, _profile: profile };
        browser.client.goto(url).await.unwrap();
        browser
    }

    pub async fn find_element(&self, xpath: &str) -> Element {
        let result = self.client.wait().at_most(TIMEOUT).for_element(Locator::XPath(xpath)).await;
        let source = self.client.source().await.unwrap();
        result.unwrap_or_else(|error| panic!("{xpath}: {error}\n{source}"))
    }

    pub async fn wait_for_text(&self, text: &str) {
        self.find_element(&format!("//main//*[text()[starts-with(., '{text}')]]")).await;
    }

    pub async fn wait_for_row(&self, label: &str, value: &str) {
        self.find_element(&format!("//main//div[span='{label}'][strong='{value}']")).await;
    }

    pub async fn read_view(&self) -> String {
        self.find_element("//main").await.text().await.unwrap()
    }

    /// Returns the link, button or summary with `label`, once it is enabled.
    async fn find_control(&self, label: &str) -> Element {
        let kinds = "self::a or self::button or self::summary";
        self.find_element(&format!("//*[{kinds}][not(@disabled)][normalize-space()='{label}']"))
            .await
    }

    pub async fn click_label(&self, label: &str) {
        self.click_element(self.find_control(label).await).await;
    }

    pub async fn click_element(&self, element: Element) {
        self.scroll_to_element(&element).await;
        element.click().await.unwrap();
    }

    /// Centers `element`, because WebDriver leaves it under the fixed navigation bar.
    async fn scroll_to_element(&self, element: &Element) {
        let script = "arguments[0].scrollIntoView({ block: 'center' })";
        self.client.execute(script, vec![json!(element)]).await.unwrap();
    }

    /// Returns the screen position of the center of the control with `label`.
    pub async fn locate_label(&self, label: &str) -> (u32, u32) {
        let (x, y, width, height) = self.find_control(label).await.rectangle().await.unwrap();
        ((x + width / 2.0) as u32, (y + height / 2.0) as u32)
    }

    /// Touches `positions` one after the other, whatever the screen shows there.
    pub async fn tap_screen(&self, positions: &[(u32, u32)], gap_ms: u64) {
        let (mut actions, button) = (TouchActions::new("finger".into()), MOUSE_BUTTON_LEFT);
        for &(x, y) in positions {
            actions = actions
                .then(PointerAction::MoveTo { duration: None, x: x.into(), y: y.into() })
                .then(PointerAction::Down { button })
                .then(PointerAction::Up { button })
                .pause(Duration::from_millis(gap_ms));
        }
        self.client.perform_actions(actions).await.unwrap();
    }

    /// Requests `amount` at the till, and returns the text of its QR code.
    pub async fn request_payment(&self, amount: &str) -> String {
        self.click_label("Receive").await;
        self.fill_field("amount", amount).await;
        self.click_label("Request payment").await;
        self.wait_for_text("Waiting for the payment").await;
        self.scan_code("till-open").await
    }

    /// Returns the text of the QR code on the screen, whose picture is saved as `name`.
    pub async fn scan_code(&self, name: &str) -> String {
        let image = self.find_element("//img[@class='qr-code']").await;
        self.scroll_to_element(&image).await;
        scan_picture(&self.capture_view(name).await)
    }

    pub async fn fill_field(&self, name: &str, text: &str) {
        let field = self.find_element(&format!("//*[@name='{name}']")).await;
        field.clear().await.unwrap();
        field.send_keys(text).await.unwrap();
    }

    /// Pastes `text` into the field `name` from the clipboard, as the keyboard does.
    pub async fn paste_text(&self, name: &str, text: &str) {
        self.fill_field(name, text).await;
        let field = self.find_element(&format!("//*[@name='{name}']")).await;
        for key in ['a', 'x', 'v'] {
            field.send_keys(&format!("{}{key}", char::from(Key::Control))).await.unwrap();
        }
    }

    pub async fn enter_target(&self, target: &str) {
        self.fill_field("target", target).await;
        self.click_label("Continue").await;
    }

    /// Checks that the view fits the screen and loaded nothing from elsewhere. Returns its picture.
    pub async fn capture_view(&self, name: &str) -> Vec<u8> {
        let script = "return [document.documentElement.scrollWidth, performance.getEntriesByType(
            'resource').map(it => new URL(it.name)).filter(url => url.origin !== location.origin
            && !(url.hostname.startsWith('127.') && url.pathname === '/page/location'))]";
        assert_eq!(self.client.execute(script, vec![]).await.unwrap(), json!([SCREEN_WIDTH, []]));
        let picture = self.client.screenshot().await.unwrap();
        if let Some(directory) = std::env::var_os("MESHPAY_SCREENSHOTS") {
            std::fs::write(Path::new(&directory).join(format!("{name}.png")), &picture).unwrap();
        }
        picture
    }
}

fn scan_picture(picture: &[u8]) -> String {
    let mut reader = png::Decoder::new(Cursor::new(picture)).read_info().unwrap();
    let mut pixels = vec![0; reader.output_buffer_size().unwrap()];
    let frame = reader.next_frame(&mut pixels).unwrap();
    let get_pixel = |x, y| pixels[y * frame.line_size + x * frame.color_type.samples()];
    decode_qr_code(frame.width as usize, frame.height as usize, get_pixel)
}
