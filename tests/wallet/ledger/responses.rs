//! Responses of the ledger that a host on the path has repeated or forged.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use meshpay_ledger::RequestError;
use meshpay_ledger::wire::{Reply, Response, WIRE_VERSION};
use meshpay_protocol::Identity;
use meshpay_protocol::codec::{decode_versioned, encode_versioned};
use meshpay_protocol::ledger::Signed;

use crate::ledger::limits::finish_request;
use crate::ledger::old_ledger::get_path;
use crate::support::network::Network;
use crate::support::process::Exit;

/// Two nodes without a channel. The account of node 0 holds 100.00.
fn start_funded_network() -> Network {
    let mut network = Network::start(2, &[]);
    // A proxy is then the only way to the ledger.
    network.nodes[1].restart_with(|config| config.gateway = Some(false));
    network.start_ledger();
    network.run_ledger_command(&["fund", &network.nodes[0].get_address(), "100.00"]);
    network.nodes[0].run_json(&["channel", "sync"]);
    network
}

/// Forwards each request to the ledger, and returns what `edit_response` makes of its response.
fn start_proxy(
    network: &Network,
    mut edit_response: impl FnMut(Vec<u8>) -> Vec<u8> + Send + 'static,
) -> SocketAddr {
    let ledger = network.nodes[1].get_ledger_address();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let mut request = Vec::new();
            if client.read_to_end(&mut request).is_ok()
                && let Ok(stream) = TcpStream::connect(ledger)
            {
                client.write_all(&edit_response(finish_request(stream, &request))).ok();
            }
        }
    });
    address
}

fn run_through_proxy(network: &Network, proxy: SocketAddr, arguments: &[&str]) -> Exit {
    Exit::run(network.create_ledger_command(arguments).arg(format!("--ledger={proxy}")))
}

fn forge_rejection(_: &Identity, _: Vec<u8>) -> Vec<u8> {
    encode_versioned(WIRE_VERSION, &Response::Err(RequestError::Overloaded))
}

fn forge_version(_: &Identity, _: Vec<u8>) -> Vec<u8> {
    vec![WIRE_VERSION + 1, 0]
}

fn forge_signer(recipient: &Identity, response: Vec<u8>) -> Vec<u8> {
    let identity = Identity::from_seed(&[7; 32]);
    let Ok(Ok(reply)) = decode_versioned::<Response>(WIRE_VERSION, &response) else {
        return response;
    };
    let reply = match reply.decrypt(recipient) {
        Some(Reply::View(it)) => Reply::View(Box::new(Signed::sign(&identity, it.body))),
        Some(Reply::Signed(it)) => Reply::Signed(Box::new(Signed::sign(&identity, it.body))),
        _ => return response,
    };
    encode_versioned(
        WIRE_VERSION,
        &Response::Ok(reply.encrypt(&identity, &recipient.key()).unwrap()),
    )
}

#[test]
fn recorded_response_confirms_no_later_command() {
    let network = start_funded_network();
    let address = network.nodes[0].get_address();
    for (arguments, expected_code) in [(&["withdraw", &address, "100.00"][..], 4), (&["audit"], 5)]
    {
        let mut recorded = None;
        let proxy = start_proxy(&network, move |it| recorded.get_or_insert(it).clone());
        run_through_proxy(&network, proxy, arguments).expect_code(0);
        run_through_proxy(&network, proxy, arguments).expect_error(expected_code, "does not match");
    }
    network.try_ledger_command(&["withdraw", &address, "100.00"]).expect_error(1, "holds 0.00");
}

#[test]
fn forged_response_leaves_a_withdrawal_undecided() {
    let network = start_funded_network();
    let arguments = ["withdraw", &network.nodes[0].get_address(), "10.00"];
    for forge_response in [forge_rejection, forge_version, forge_signer] {
        let operator = meshpay_ledger_server::key_file::load(&get_path(&network, "")).unwrap();
        let proxy = start_proxy(&network, move |it| forge_response(&operator, it));
        run_through_proxy(&network, proxy, &arguments).expect_error(4, "retry with --id");
    }
    assert_eq!(network.run_ledger_command(&["audit"]).parse_json()["withdrawn"], 3000);
}

#[test]
fn forged_response_leaves_a_proposal_undecided() {
    for forge_response in [forge_rejection, forge_version, forge_signer] {
        let mut network = start_funded_network();
        let requester = Identity::from_seed(&network.nodes[0].home.read_seed().unwrap());
        let proxy = start_proxy(&network, move |it| forge_response(&requester, it));
        let peer = network.nodes[1].get_address();
        let node = &mut network.nodes[0];
        node.kill();
        node.edit_config(|config| config.ledger = Some(proxy.into()));
        node.start();
        node.run(&["channel", "open", &peer, "10.00"]).expect_code(4);
        assert_eq!(network.nodes[1].run_json(&["channel", "sync"]).as_array().unwrap().len(), 1);
    }
}
