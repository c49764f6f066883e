//! A TCP proxy between one node and the ledger, which delays or drops what a test selects.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use meshpay_ledger::wire::{Request, WIRE_VERSION};
use meshpay_ledger_server::key_file;
use meshpay_protocol::Identity;
use meshpay_protocol::codec::decode_versioned;

use crate::support::network::Node;
use crate::support::process::wait_until;

#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    Forward,
    HoldRequest,
    HoldResponse,
    DropResponse,
    /// Delivers the request twice, and returns the second response.
    Duplicate,
}

/// Gets whether the request is a sync with actions.
type Filter = fn(bool) -> Verdict;

struct State {
    filter: Filter,
    is_holding: bool,
    /// As on the wire.
    requests: Vec<Vec<u8>>,
    ledger_identity: Identity,
}

pub struct LedgerProxy {
    pub address: SocketAddr,
    state: Arc<Mutex<State>>,
}

impl LedgerProxy {
    /// Restarts `node` with the proxy as its ledger.
    pub fn start(node: &mut Node) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, ledger) = (listener.local_addr().unwrap(), node.get_ledger_address());
        let ledger_identity =
            key_file::load(&node.home.get_directory().with_file_name("ledger")).unwrap();
        let state = State {
            filter: |_| Verdict::Forward,
            is_holding: false,
            requests: Vec::new(),
            ledger_identity,
        };
        let state = Arc::new(Mutex::new(state));
        let proxy = Self { address, state: state.clone() };
        std::thread::spawn(move || {
            for client in listener.incoming().flatten() {
                forward_request(client, ledger, &state).ok();
            }
        });
        node.kill();
        node.edit_config(|config| config.ledger = Some(address.into()));
        node.start();
        node.run_json(&["channel", "sync"]);
        proxy
    }

    /// Also releases a held request or response.
    pub fn set_filter(&self, filter: Filter) {
        let mut state = self.state.lock().unwrap();
        (state.filter, state.is_holding) = (filter, false);
    }

    pub fn wait_for_hold(&self) {
        wait_until("the proxy holds a message", || self.state.lock().unwrap().is_holding);
    }

    pub fn get_request_count(&self) -> usize {
        self.state.lock().unwrap().requests.len()
    }

    /// The requests as the ledger reads them.
    pub fn list_requests(&self) -> Vec<Vec<u8>> {
        let state = self.state.lock().unwrap();
        state
            .requests
            .iter()
            .map(|request| decrypt_request(request, &state.ledger_identity))
            .collect()
    }

    /// The requests as a recorder on the path sees them.
    pub fn list_recorded_requests(&self) -> Vec<Vec<u8>> {
        self.state.lock().unwrap().requests.clone()
    }
}

fn decrypt_request(request: &[u8], ledger: &Identity) -> Vec<u8> {
    match decode_versioned(WIRE_VERSION, request) {
        Ok(Request::Encrypted(encrypted)) => encrypted.decrypt(ledger).unwrap(),
        _ => request.to_vec(),
    }
}

fn forward_request(
    mut client: TcpStream,
    ledger: SocketAddr,
    state: &Mutex<State>,
) -> io::Result<()> {
    let (mut request, mut response) = (Vec::new(), Vec::new());
    client.read_to_end(&mut request)?;
    let has_actions = matches!(
        decode_versioned(WIRE_VERSION, &decrypt_request(&request, &state.lock().unwrap().ledger_identity)),
        Ok(Request::SyncRequest(sync_request)) if !sync_request.body.actions.is_empty()
    );
    let verdict = {
        let mut state = state.lock().unwrap();
        state.requests.push(request.clone());
        (state.filter)(has_actions)
    };
    let hold_if = |expected| {
        if verdict == expected {
            state.lock().unwrap().is_holding = true;
            wait_until("the message is released", || !state.lock().unwrap().is_holding);
        }
    };
    hold_if(Verdict::HoldRequest);
    let delivery_count = if verdict == Verdict::Duplicate { 2 } else { 1 };
    for _ in 0..delivery_count {
        let mut server = TcpStream::connect(ledger)?;
        server.write_all(&request)?;
        server.shutdown(Shutdown::Write)?;
        response.clear();
        server.read_to_end(&mut response)?;
    }
    hold_if(Verdict::HoldResponse);
    if verdict == Verdict::DropResponse { Ok(()) } else { client.write_all(&response) }
}
