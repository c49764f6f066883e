//! The wallet page in Chromium, on a phone's screen. `MESHPAY_SCREENSHOTS` names a directory that
//! receives a picture of each step.

use std::io::Cursor;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use fantoccini::elements::Element;
use fantoccini::{Client, ClientBuilder, Locator};
use hyper_util::client::legacy::connect::HttpConnector;
use meshpay_daemon::Home;
use rustix::process::{Signal, kill_process_group};
use serde_json::json;
use tempfile::TempDir;

use crate::network::{Network, Node, decode_qr_code, get_text};
use crate::process::{Process, TIMEOUT, assert_contains, create_command, wait_until};
use crate::storage::limit_file_size;

const SCREEN_WIDTH: u32 = 360;

struct Browser {
    client: Client,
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
    async fn open_wallet(node: &Node) -> Self {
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
        let screen = json!({ "width": SCREEN_WIDTH, "height": 740, "pixelRatio": 2 });
        let options = json!({ "args": arguments, "mobileEmulation": { "deviceMetrics": screen } });
        let client = ClientBuilder::new(HttpConnector::new())
            .capabilities([("goog:chromeOptions".to_owned(), options)].into_iter().collect())
            .connect(&format!("http://127.0.0.1:{port}"))
            .await
            .unwrap();
        let browser = Self { client, driver, _profile: profile };
        browser.client.goto(&get_text(&node.run_json(&["wallet"])["url"])).await.unwrap();
        browser.wait_for_text("You can send up to").await;
        browser
    }

    async fn find_element(&self, xpath: &str) -> Element {
        let result = self.client.wait().at_most(TIMEOUT).for_element(Locator::XPath(xpath)).await;
        let source = self.client.source().await.unwrap();
        result.unwrap_or_else(|error| panic!("{xpath}: {error}\n{source}"))
    }

    async fn wait_for_text(&self, text: &str) {
        self.find_element(&format!("//main//*[text()[starts-with(., '{text}')]]")).await;
    }

    async fn read_view(&self) -> String {
        self.find_element("//main").await.text().await.unwrap()
    }

    async fn click_label(&self, label: &str) {
        let xpath =
            format!("//*[self::a or self::button or self::summary][normalize-space()='{label}']");
        self.find_element(&xpath).await.click().await.unwrap();
    }

    async fn fill_field(&self, name: &str, text: &str) {
        let field = self.find_element(&format!("//*[@name='{name}']")).await;
        field.clear().await.unwrap();
        field.send_keys(text).await.unwrap();
    }

    async fn enter_target(&self, target: &str) {
        self.fill_field("target", target).await;
        self.click_label("Continue").await;
    }

    /// Checks that the view fits the screen and loaded nothing from elsewhere. Returns its picture.
    async fn capture_view(&self, name: &str) -> Vec<u8> {
        let script = "return [document.documentElement.scrollWidth, performance.getEntriesByType(
            'resource').map(it => it.name).filter(name => !name.startsWith(location.origin))]";
        assert_eq!(self.client.execute(script, vec![]).await.unwrap(), json!([SCREEN_WIDTH, []]));
        let picture = self.client.screenshot().await.unwrap();
        if let Some(directory) = std::env::var_os("MESHPAY_SCREENSHOTS") {
            std::fs::write(Path::new(&directory).join(format!("{name}.png")), &picture).unwrap();
        }
        picture
    }
}

/// Starts `cluster up` with two phones and a kiosk between them. Returns it with the phones.
fn start_cluster(directory: &Path) -> (Process, [Node; 2]) {
    for (name, content) in [
        (
            "scenario.toml",
            "name = 'till'\nduration_s = 900\npre_storm_s = 2\nfees.base_cents = 2\n",
        ),
        ("nodes.csv", "id,kind\n0,phone\n1,kiosk\n2,phone\n"),
        ("channels.csv", "node_a,node_b,balance_a,balance_b\n0,1,10000,10000\n1,2,10000,10000\n"),
        ("contacts.csv", "start_s,end_s,node_a,node_b\n0,900,0,1\n0,900,1,2\n0,900,0,2\n"),
        ("payments.csv", "time_s,payer,payee,amount,timeout_s,method\n"),
    ] {
        std::fs::write(directory.join(name), content).unwrap();
    }
    let mut command = create_command(&["cluster", "up", ".", "--out", "out"]);
    command.current_dir(directory);
    let cluster = Process::spawn(command);
    cluster.wait_for_log("The storm has started");
    let homes = ["0", "2"].map(|id| Home::new(directory.join("out/processes/homes").join(id)));
    (cluster, homes.map(|home| Node { home, process: None }))
}

fn scan_picture(picture: &[u8]) -> String {
    let mut reader = png::Decoder::new(Cursor::new(picture)).read_info().unwrap();
    let mut pixels = vec![0; reader.output_buffer_size().unwrap()];
    let frame = reader.next_frame(&mut pixels).unwrap();
    let get_pixel = |x, y| pixels[y * frame.line_size + x * frame.color_type.samples()];
    decode_qr_code(frame.width as usize, frame.height as usize, get_pixel)
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn resident_pays_the_code_on_the_vendors_till() {
    let directory = tempfile::tempdir().unwrap();
    let (_cluster, [payer, payee]) = start_cluster(directory.path());
    let resident = Browser::open_wallet(&payer).await;
    let vendor = Browser::open_wallet(&payee).await;
    assert_eq!(resident.client.current_url().await.unwrap().fragment(), Some("balance"));

    vendor.click_label("Receive").await;
    vendor.fill_field("amount", "2.5").await;
    vendor.fill_field("memo", "Water, 20 litres").await;
    vendor.click_label("Request payment").await;
    vendor.find_element("//img[@alt='QR code']").await;
    let invoice = scan_picture(&vendor.capture_view("till-open").await);

    resident.click_label("Pay").await;
    resident.enter_target(&invoice).await;
    resident.wait_for_text("Water, 20 litres").await;
    resident.capture_view("pay-confirm").await;
    resident.click_label("Pay now").await;
    for (browser, name) in [(&resident, "pay-paid"), (&vendor, "till-paid")] {
        browser.wait_for_text("Paid").await;
        assert_contains(&browser.read_view().await, "2.50");
        browser.capture_view(name).await;
    }
    resident.client.refresh().await.unwrap();
    resident.wait_for_text("Paid").await;
    wait_until("the payer is idle", || payer.is_idle());
    assert_eq!(payer.get_balance(), 10_000 - 250 - 2);

    let markup = "<img src=x onerror=alert(1)><b>bold</b>";
    payer.run_json(&["pay", &payee.create_invoice("1.00", markup).1]);
    resident.click_label("History").await;
    resident.wait_for_text(markup).await;
    resident.capture_view("history").await;
    resident.click_label("Receipt").await;
    let receipt = resident.find_element("//details[@open]//p").await.text().await.unwrap();
    assert_eq!(payer.run_json(&["receipt", "verify", &receipt])["receipt"]["amount_cents"], 100);
    for (label, name) in [("Channels", "channels"), ("Balance", "balance")] {
        resident.click_label(label).await;
        resident.wait_for_text("96.46").await;
        resident.capture_view(name).await;
    }
    resident.click_label("Pay").await;
    resident.wait_for_text("Paste the invoice").await;
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn resident_saves_pays_and_removes_a_payee() {
    let network = Network::start_line(2);
    let (payer, name) = (&network.nodes[0], "<b>Well</b> & co");
    let browser = Browser::open_wallet(payer).await;
    browser.click_label("Pay").await;
    browser.enter_target(&network.nodes[1].get_address()).await;
    browser.click_label("Save this payee").await;
    browser.fill_field("name", name).await;
    browser.click_label("Save").await;
    browser.click_label(name).await;
    browser.fill_field("amount", "500").await;
    browser.click_label("Pay now").await;
    browser.click_label("Try again").await;
    browser.fill_field("amount", "5").await;
    browser.click_label("Pay now").await;
    browser.wait_for_text("Paid").await;
    assert_contains(&browser.read_view().await, name);
    assert_eq!(network.get_idle_balances(), [9500, 10_500]);
    assert_eq!(payer.run_json(&["payee", "list"])[0]["name"], name);

    for label in ["New payment", name, "Remove this payee", "Remove"] {
        browser.click_label(label).await;
    }
    browser.wait_for_text("Paste the invoice").await;
    assert_eq!(payer.run_json(&["payee", "list"]), json!([]));
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn page_explains_errors_failures_and_locked_funds() {
    let mut network = Network::start_line(2);
    let (browser, address) =
        (Browser::open_wallet(&network.nodes[0]).await, network.nodes[1].get_address());
    browser.click_label("Pay").await;
    browser.enter_target("hello").await;
    browser.wait_for_text("invalid invoice or address").await;
    browser.enter_target(&address).await;
    browser.fill_field("amount", "1.234").await;
    browser.click_label("Pay now").await;
    browser.wait_for_text("\"1.234\" is not an amount").await;
    browser.fill_field("amount", "12").await;
    browser.click_label("Fee and timeout").await;
    browser.fill_field("timeout", "5").await;
    browser.capture_view("pay-address").await;

    // The payee stays linked, but cannot answer the lock.
    limit_file_size(&network.nodes[1], Some(0));
    browser.click_label("Pay now").await;
    browser.wait_for_text("What to do: ").await;
    assert_contains(&browser.read_view().await, "Not paid");
    browser.capture_view("pay-failed").await;
    browser.click_label("Balance").await;
    browser.wait_for_text("Locked in your channel with").await;
    assert_contains(&browser.read_view().await, "Waits for");
    browser.capture_view("balance-locked").await;

    network.nodes[0].kill();
    browser.wait_for_text("The node does not answer").await;
    limit_file_size(&network.nodes[1], None);
    network.nodes[0].start();
    browser.find_element("//p[@class='amount'][.='100.00'][not(//*[.='Locked funds'])]").await;
}
