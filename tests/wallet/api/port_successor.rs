//! A server of the test that takes the API's port while the node is down.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use crate::api::http::{open_connection, send_request};
use crate::support::browser::Browser;
use crate::support::network::{Node, draw_loopback_address, start_single_node};
use crate::support::process::wait_until;

/// Records the head of each request, and gives all the same response.
pub struct Successor {
    address: SocketAddr,
    heads: Arc<Mutex<Vec<String>>>,
    is_stopped: Arc<AtomicBool>,
    thread: JoinHandle<()>,
}

impl Successor {
    /// Kills `node`, and serves `body` on its port.
    pub fn replace_node(node: &mut Node, content_type: &str, body: &str) -> Self {
        let response = format!("HTTP/1.0 200 OK\r\nContent-Type: {content_type}\r\n\r\n{body}");
        Self::serve_response(node, response)
    }

    fn serve_response(node: &mut Node, response: String) -> Self {
        let address = node.home.find_api_address().unwrap().unwrap();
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

    pub fn restart_node(self, node: &mut Node) {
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

#[test]
fn commands_give_a_successor_no_credential_and_reject_its_answers() {
    let (mut node, _directory) = start_isolated_node();
    let successor = Successor::replace_node(&mut node, "application/json", "[]");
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
    let successor = Successor::replace_node(&mut node, "application/json", &invoice.to_string());
    wait_until("the page polls the successor", || {
        successor.list_authorized_heads().iter().any(|head| head.contains("/v1/invoices/"))
    });
    browser.wait_for_text("The node does not answer").await;
    successor.check_recorded_credentials(&mut node);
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
    let _server = Successor::serve_response(&mut node, "HTTP/1.0 401 Unauthorized\r\n\r\n".into());
    // A node of that release locks the directory, and has no lock file.
    std::fs::remove_file(node.home.get_directory().join("home.lock")).unwrap();
    let lock = File::open(node.home.get_directory()).unwrap();
    lock.lock().unwrap();
    node.run(&["balance"]).expect_error(5, "restart the node");
}
