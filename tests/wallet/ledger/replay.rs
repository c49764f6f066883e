//! Recorded requests that reach the ledger a second time, or late.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{Receiver, channel};

use crate::ledger::limits::finish_request;
use crate::support::ledger_proxy::LedgerProxy;
use crate::support::network::{Network, get_text};
use crate::support::process::Exit;

struct RecordingProxy {
    address: SocketAddr,
    ledger_address: SocketAddr,
    requests: Receiver<Vec<u8>>,
}

impl RecordingProxy {
    fn take_requests(&self) -> Vec<Vec<u8>> {
        self.requests.try_iter().collect()
    }

    fn replay_requests(&self, requests: &[Vec<u8>]) {
        assert!(!requests.is_empty());
        for request in requests {
            finish_request(TcpStream::connect(self.ledger_address).unwrap(), request);
        }
    }
}

/// Two nodes without a channel or an account. Node 0 syncs through the proxy, and node 1 is off.
fn start_recorded_network() -> (Network, RecordingProxy) {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    let ledger_address = network.nodes[0].get_ledger_address();
    let (listener, (sender, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut client in listener.incoming().map(Result::unwrap) {
            let mut request = Vec::new();
            if client.read_to_end(&mut request).is_ok()
                && let Ok(ledger) = TcpStream::connect(ledger_address)
            {
                sender.send(request.clone()).ok();
                client.write_all(&finish_request(ledger, &request)).ok();
            }
        }
    });
    network.nodes.iter_mut().for_each(|node| node.kill());
    network.nodes[0].edit_config(|config| config.ledger = Some(address.into()));
    network.nodes[0].start();
    network.nodes[0].run_json(&["channel", "sync"]);
    (network, RecordingProxy { address, ledger_address, requests })
}

/// Lets node 1 accept any proposal, and returns the account balance of node 0.
fn accept_proposals(network: &mut Network) -> i64 {
    network.nodes[1].start();
    for index in [1, 1, 1, 0] {
        network.nodes[index].run_json(&["channel", "sync"]);
    }
    network.nodes[1].kill();
    network.nodes[0].run_json(&["balance"])["account_cents"].as_i64().unwrap()
}

#[test]
fn replayed_sync_neither_renews_nor_withdraws_a_proposal() {
    let (mut network, proxy) = start_recorded_network();
    let [own, peer] = [0, 1].map(|index| network.nodes[index].get_address());
    network.run_ledger_command(&["fund", &own, "100.00"]);
    network.nodes[0].run_json(&["channel", "open", &peer, "80.00"]);
    let proposal = proxy.take_requests();
    let id = get_text(&network.nodes[0].run_json(&["channel", "list"])[0]["id"]);
    network.nodes[0].run_json(&["channel", "close", &id]);
    let withdrawal = proxy.take_requests();
    proxy.replay_requests(&proposal);
    assert_eq!(accept_proposals(&mut network), 10_000, "the withdrawn proposal has opened");

    network.nodes[0].kill();
    std::fs::remove_dir_all(network.nodes[0].home.get_data_directory()).unwrap();
    network.nodes[0].start();
    network.nodes[0].run_json(&["channel", "sync"]);
    network.nodes[0].run_json(&["channel", "open", &peer, "80.00"]);
    proxy.replay_requests(&withdrawal);
    assert_eq!(accept_proposals(&mut network), 2000, "the renewed proposal has not opened");
}

/// Replays a proposal that was rejected before its key was funded. Returns the account balance.
fn replay_unfunded_proposal(run_before_funding: fn(&mut Network)) -> i64 {
    let (mut network, proxy) = start_recorded_network();
    let [own, peer] = [0, 1].map(|index| network.nodes[index].get_address());
    network.nodes[0].run(&["channel", "open", &peer, "80.00"]).expect_code(1);
    network.nodes[0].kill();
    run_before_funding(&mut network);
    network.run_ledger_command(&["fund", &own, "100.00"]);
    network.start_ledger();
    proxy.replay_requests(&proxy.take_requests());
    network.nodes[0].start();
    accept_proposals(&mut network)
}

#[test]
fn proposal_that_was_rejected_before_the_account_existed_stays_rejected() {
    assert_eq!(replay_unfunded_proposal(|_| {}), 10_000);
}

#[test]
fn proposal_stays_rejected_if_the_ledger_restarts_before_the_funding() {
    let account_cents = replay_unfunded_proposal(Network::start_ledger);
    assert_eq!(account_cents, 10_000, "the rejected proposal has opened");
}

#[test]
fn rejected_withdrawal_stays_rejected_until_the_operator_repeats_it() {
    let (mut network, proxy) = start_recorded_network();
    let own = network.nodes[0].get_address();
    network.nodes[0].kill();
    network.run_ledger_command(&["fund", &own, "10.00"]);
    let withdrawal = ["withdraw", &own, "50.00", "--id", crate::support::network::PAYMENT_ID];
    let mut command = network.create_ledger_command(&withdrawal);
    Exit::run(command.arg(format!("--ledger={}", proxy.address)))
        .expect_error(1, "less than 50.00");
    network.run_ledger_command(&["fund", &own, "90.00"]);
    network.start_ledger();
    proxy.replay_requests(&proxy.take_requests());
    assert_eq!(network.run_ledger_command(&["audit"]).parse_json()["withdrawn"], 0);
    network.run_ledger_command(&withdrawal);
    assert_eq!(network.run_ledger_command(&["audit"]).parse_json()["withdrawn"], 5000);
}

/// Funds node 0, and replays the last request that `proxy` has recorded.
fn assert_replay_hides_balance(network: &Network, proxy: &RecordingProxy) {
    let request = proxy.take_requests().pop().unwrap();
    network.run_ledger_command(&["fund", &network.nodes[0].get_address(), "98765432.10"]);
    let response = finish_request(TcpStream::connect(proxy.ledger_address).unwrap(), &request);
    let balance = meshpay_protocol::codec::encode(&meshpay_protocol::Amount(9_876_543_210));
    assert!(
        response.windows(balance.len()).all(|it| it != balance),
        "the answer shows the later balance"
    );
}

#[test]
fn replayed_sync_does_not_read_the_current_account() {
    let (network, proxy) = start_recorded_network();
    assert_replay_hides_balance(&network, &proxy);
}

#[test]
fn replayed_operator_query_does_not_read_the_current_accounts() {
    let (mut network, proxy) = start_recorded_network();
    network.nodes[0].kill();
    let mut command = network.create_ledger_command(&["accounts"]);
    Exit::run(command.arg(format!("--ledger={}", proxy.address))).expect_code(0);
    assert_replay_hides_balance(&network, &proxy);
}

#[test]
fn recorder_reads_neither_the_account_nor_the_actions_of_a_sync() {
    let mut network = Network::start(2, &[[0, 1]]);
    network.start_ledger();
    let proxy = LedgerProxy::start(&mut network.nodes[0]);
    network.nodes[0].run_json(&["channel", "close", "--all"]);
    network.nodes[0].run_json(&["channel", "sync"]);
    let key =
        meshpay_protocol::Identity::from_seed(&network.nodes[0].home.read_seed().unwrap()).key();
    let has_key = |request: &Vec<u8>| request.windows(key.0.len()).any(|bytes| bytes == key.0);
    assert!(proxy.list_requests().iter().all(has_key));
    assert!(!proxy.list_recorded_requests().iter().any(has_key), "a recorder reads the requests");
}
