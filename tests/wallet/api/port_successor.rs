//! A server of the test that takes the API's port while the node is down.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use sha2::{Digest, Sha256};

use crate::api::http::{open_connection, send_request};
use crate::api::start_and_stop::start_on_full_disk;
use crate::api::storage::limit_file_size;
use crate::support::browser::Browser;
use crate::support::network::{Node, draw_loopback_address, get_text, start_single_node};
use crate::support::process::{assert_contains, wait_until};
use crate::upgrade::compatibility::{VERSION_5, unpack_town};

/// Records the head of each request, and gives all the same response.
struct Successor {
    address: SocketAddr,
    heads: Arc<Mutex<Vec<String>>>,
    is_stopped: Arc<AtomicBool>,
    thread: JoinHandle<()>,
}

impl Successor {
    /// Kills `node`, and serves `body` at its `address`.
    fn replace_node(node: &mut Node, address: SocketAddr, content_type: &str, body: &str) -> Self {
        let response = format!("HTTP/1.0 200 OK\r\nContent-Type: {content_type}\r\n\r\n{body}");
        Self::serve_response(node, address, response)
    }

    fn serve_response(node: &mut Node, address: SocketAddr, response: String) -> Self {
        node.kill();
        let listener = TcpListener::bind(address).unwrap();
        let (heads, is_stopped) = <(Arc<Mutex<Vec<String>>>, Arc<AtomicBool>)>::default();
        let (shared_heads, shared_flag) = (heads.clone(), is_stopped.clone());
        let thread = std::thread::spawn(move || {
            let mut streams = Vec::new();
            for stream in listener.incoming().take_while(|_| !shared_flag.load(Ordering::SeqCst)) {
                let (mut stream, heads, response) =
                    (stream.unwrap(), shared_heads.clone(), response.clone());
                streams.push(stream.try_clone().unwrap());
                std::thread::spawn(move || {
                    let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                    let head: String =
                        lines.take_while(|it| !it.is_empty()).map(|it| it + "\r\n").collect();
                    heads.lock().unwrap().push(head);
                    stream.write_all(response.as_bytes()).ok();
                    stream.shutdown(Shutdown::Write).ok();
                });
            }
            // A browser opens connections before it needs them.
            streams.iter().for_each(|stream| drop(stream.shutdown(Shutdown::Both)));
        });
        Self { address, heads, is_stopped, thread }
    }

    fn list_authorized_heads(&self) -> Vec<String> {
        let heads = self.heads.lock().unwrap();
        heads.iter().filter(|it| it.to_lowercase().contains("authorization:")).cloned().collect()
    }

    /// Gives the port back to `node`, and checks that no recorded credential is valid there.
    fn check_recorded_credentials(self, node: &mut Node) {
        let heads = self.list_authorized_heads();
        assert!(!heads.is_empty());
        self.restart_node(node);
        for head in heads {
            assert!(!head.contains(&node.home.read_token().unwrap()), "the token is in {head}");
            let (mut stream, mut status) = (open_connection(node), [0; 12]);
            stream.write_all(format!("{head}\r\n").as_bytes()).unwrap();
            stream.read_exact(&mut status).unwrap();
            assert_eq!(&status, b"HTTP/1.1 401");
        }
    }

    fn restart_node(self, node: &mut Node) {
        self.is_stopped.store(true, Ordering::SeqCst);
        TcpStream::connect(self.address).ok();
        self.thread.join().unwrap();
        // A child that another test is spawning holds the listener until its `exec`.
        wait_until("the port is free", || TcpStream::connect(self.address).is_err());
        node.start();
    }
}

/// Starts a node on its own loopback address, which keeps other tests off its port.
pub fn start_isolated_node() -> (Node, tempfile::TempDir) {
    start_single_node(|it| it.api_listen.set_ip(draw_loopback_address().into()))
}

fn get_api_address(node: &Node) -> SocketAddr {
    node.home.find_api_address().unwrap().unwrap()
}

async fn get_page_address(browser: &Browser) -> SocketAddr {
    browser.client.current_url().await.unwrap().authority().parse().unwrap()
}

/// Returns the address and the token in the owner's link.
fn get_page_link(node: &Node) -> (SocketAddr, String) {
    let url = get_text(&node.run_json(&["wallet"])["url"]);
    let (address, token) = url.strip_prefix("http://").unwrap().split_once("/#token=").unwrap();
    (address.parse().unwrap(), token.to_owned())
}

fn fetch_status(address: SocketAddr, path: &str, token: &str) -> u16 {
    let (mut stream, mut status) = (TcpStream::connect(address).unwrap(), [0; 12]);
    write!(stream, "GET {path} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {token}\r\n\r\n")
        .unwrap();
    stream.read_exact(&mut status).unwrap();
    str::from_utf8(&status[9..]).unwrap().parse().unwrap()
}

#[test]
fn link_of_the_owners_page_is_valid_only_at_its_address_and_ends_with_the_process() {
    let (mut node, _directory) = start_isolated_node();
    let (old_address, old_token) = get_page_link(&node);
    assert_eq!(fetch_status(old_address, "/page/key", &old_token), 200);
    assert_eq!(fetch_status(get_api_address(&node), "/v1/info", &old_token), 401);
    let owner_token = node.home.read_token().unwrap();
    assert_eq!(fetch_status(get_api_address(&node), "/page/key", &owner_token), 403);
    node.kill();
    node.start();
    let (address, token) = get_page_link(&node);
    assert_ne!(address, old_address);
    assert_eq!([&token, &old_token].map(|it| fetch_status(address, "/v1/info", it)), [200, 401]);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn page_that_a_successor_has_served_cannot_call_the_restarted_node() {
    let (mut node, _directory) = start_isolated_node();
    let browser = Browser::open_wallet(&node).await;
    let address = get_page_address(&browser).await;
    let successor =
        Successor::replace_node(&mut node, address, "text/html", "<main><p>Other</p></main>");
    browser.client.refresh().await.unwrap();
    browser.wait_for_text("Other").await;
    successor.restart_node(&mut node);
    // The successor's script signs with each key that its origin has stored, and its server sends the request.
    let script = "return new Promise((resolve) => indexedDB.open('wallet').onsuccess = (opened) =>
        opened.target.result.transaction('keys').objectStore('keys').getAll().onsuccess = (read) =>
            resolve(Promise.all(read.target.result.filter((key) => key instanceof CryptoKey).map(async (key) =>
                [...new Uint8Array(await crypto.subtle.sign('HMAC', key, new TextEncoder().encode(arguments[0])))]
                    .map((byte) => byte.toString(16).padStart(2, '0')).join('')))))";
    for address in [get_api_address(&node), get_page_link(&node).0] {
        let send = |authorization: &str| {
            let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
            write!(stream, "GET /v1/info HTTP/1.0\r\nAuthorization: {authorization}\r\n\r\n")
                .unwrap();
            stream.read_to_string(&mut response).unwrap();
            response
        };
        let refusal = send("none");
        let nonce = refusal.lines().find_map(|it| it.strip_prefix("meshpay-nonce: ")).unwrap();
        let digest = String::from_iter(Sha256::digest([]).iter().map(|byte| format!("{byte:02x}")));
        let message = format!("request\n{address}\n{nonce}\nGET\n/v1/info\nsalt\n{digest}");
        let macs = browser.client.execute(script, vec![message.into()]).await.unwrap();
        assert_eq!(macs.as_array().unwrap().len(), 1);
        let response = send(&format!("Meshpay salt.{digest}.{}", get_text(&macs[0])));
        assert_contains(&response, "401 Unauthorized");
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn page_takes_no_state_from_a_link_whose_token_the_node_refuses() {
    let (node, _directory) = start_isolated_node();
    let state = r#"{"local":{},"session":{"planted":"1"},"fragment":"%23pay"}"#;
    let link = format!("http://{}/#token=forged&state={state}", get_page_link(&node).0);
    let browser = Browser::open_link(&link, &[]).await;
    browser.wait_for_text("Open the link").await;
    let planted = browser.client.execute("return sessionStorage.getItem('planted')", vec![]).await;
    assert!(planted.unwrap().is_null());
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn page_at_the_address_of_the_api_deletes_the_owners_token() {
    let (node, _directory) = start_isolated_node();
    let token = node.home.read_token().unwrap();
    let browser =
        Browser::open_link(&format!("http://{}/#token={token}", get_api_address(&node)), &[]).await;
    browser.wait_for_text("Open the link").await;
    browser.client.refresh().await.unwrap();
    browser.wait_for_text("Open the link").await;
}

#[test]
fn node_proves_its_location_for_no_challenge_that_could_shift_the_fields() {
    let (node, _directory) = start_isolated_node();
    let challenge = "00".repeat(16);
    for (prefix, expected_status) in [("", 200), ("@127.0.0.1:1%0A", 400)] {
        let path = format!("/page/location?challenge={prefix}{challenge}");
        assert_eq!(fetch_status(get_api_address(&node), &path, ""), expected_status);
    }
}

#[test]
fn first_start_after_an_upgrade_revokes_the_token_that_a_browser_may_store() {
    for (has_store, is_disk_full) in [(true, false), (false, false), (true, true)] {
        let (mut network, _) = unpack_town(VERSION_5);
        let node = &mut network.nodes[0];
        let old_token = node.home.read_token().unwrap();
        if !has_store {
            std::fs::remove_dir_all(node.home.get_store_path().parent().unwrap()).unwrap();
        }
        if is_disk_full {
            start_on_full_disk(node);
            limit_file_size(node, None);
            node.get_process().wait_for_log("node started");
        } else {
            node.start();
        }
        let token = node.home.read_token().unwrap();
        let fetch_info =
            |node: &Node, token| fetch_status(get_api_address(node), "/v1/info", token);
        assert_eq!(fetch_info(node, &old_token), 401);
        node.kill();
        node.start();
        assert_eq!(fetch_info(node, &token), 200);
        node.kill();
        std::fs::write(node.home.get_directory().join("api.token"), &old_token).unwrap();
        node.start();
        assert_eq!(fetch_info(node, &old_token), 401);
    }
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn till_follows_its_node_in_its_language_and_asks_for_the_tap_that_allows_a_sound() {
    let (mut node, _directory) = start_isolated_node();
    let browser = Browser::open_wallet(&node).await;
    browser.click_label("Receive").await;
    browser.client.execute("localStorage.setItem('language', 'es')", vec![]).await.unwrap();
    node.kill();
    node.start();
    browser.wait_for_node(&node).await;
    browser.wait_for_text("Toca la pantalla para activar").await;
    browser.click_element(browser.find_element("//h1").await).await;
    browser.find_element("//main[not(.//*[@id='silence'])]").await;
}

#[test]
fn commands_give_a_successor_no_credential_and_reject_its_answers() {
    let (mut node, _directory) = start_isolated_node();
    let address = get_api_address(&node);
    let successor = Successor::replace_node(&mut node, address, "application/json", "[]");
    // With the lock held, the stale address looks current.
    let home = File::open(node.home.get_directory().join("home.lock")).unwrap();
    home.lock().unwrap();
    let exits = [node.run(&["reservation", "list"]), node.run(&["wallet"])];
    home.unlock().unwrap();
    successor.check_recorded_credentials(&mut node);
    for exit in exits {
        exit.expect_error(5, "is not this wallet's node");
    }
    assert_eq!(node.get_balance(), 0);
}

#[tokio::test]
#[ignore = "needs chromium and chromedriver"]
async fn page_gives_a_successor_no_credential_and_rejects_its_answers() {
    let (mut node, _directory) = start_isolated_node();
    let browser = Browser::open_wallet(&node).await;
    browser.request_payment("2").await;
    let mut invoice =
        send_request(&node, "GET", "/v1/invoices", "").parse_json()["invoices"][0].take();
    (invoice["status"], invoice["text"]) = ("paid".into(), ().into());
    let address = get_page_address(&browser).await;
    let successor =
        Successor::replace_node(&mut node, address, "application/json", &invoice.to_string());
    wait_until("the page polls the successor", || {
        successor.list_authorized_heads().iter().any(|head| head.contains("/v1/invoices/"))
    });
    browser.wait_for_text("The node does not answer").await;
    successor.check_recorded_credentials(&mut node);
    browser.wait_for_node(&node).await;
    browser.wait_for_text("Checking…").await;

    let script = "return JSON.stringify([localStorage, sessionStorage, location.href])";
    let readable = browser.client.execute(script, vec![]).await.unwrap().to_string();
    assert!(!readable.contains(&node.home.read_token().unwrap()), "the token is in {readable}");
    browser.client.refresh().await.unwrap();
    browser.wait_for_text("Checking…").await;
}

#[test]
fn command_advises_a_restart_of_a_node_that_takes_no_signed_requests() {
    let (mut node, _directory) = start_isolated_node();
    let address = get_api_address(&node);
    let _server =
        Successor::serve_response(&mut node, address, "HTTP/1.0 401 Unauthorized\r\n\r\n".into());
    // A node of that release locks the directory, and has no lock file.
    std::fs::remove_file(node.home.get_directory().join("home.lock")).unwrap();
    let lock = File::open(node.home.get_directory()).unwrap();
    lock.lock().unwrap();
    node.run(&["balance"]).expect_error(5, "restart the node");
}
