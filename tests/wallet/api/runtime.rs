//! The node as a process: suspend, its API's port and connections, and odd neighbors.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::time::{Duration, Instant};

use meshpay_protocol::codec::{encode, hash};
use meshpay_protocol::{Identity, NodeKey};
use rustix::process::Signal;
use tempfile::TempDir;

use crate::api::http::{format_request, open_connection, send_request};
use crate::support::network::{
    DEPOSIT_CENTS, Network, Node, PAYMENT_ID, draw_loopback_address, get_text, start_single_node,
};
use crate::support::process::{
    Process, TIMEOUT, assert_contains, build_clock_shim, retry_interrupted, wait_until,
};

/// Restarts `node` with `suspend.c`. Returns a function that suspends it for some seconds, and
/// calls its last argument just before the resume.
fn make_suspendable(node: &mut Node) -> impl Fn(&Node, usize, &dyn Fn()) + use<> {
    let directory = node.home.get_directory();
    let (library, file) = (build_clock_shim(directory), directory.join("suspend"));
    node.kill();
    let mut command = node.create_command(&["node"]);
    command.env("LD_PRELOAD", library).env("SUSPEND_FILE", &file);
    node.process.insert(Process::spawn(command)).wait_for_log("node started");
    move |node, duration_s, prepare_resume| {
        node.get_process().send_signal(Signal::STOP);
        std::thread::sleep(Duration::from_secs(duration_s as u64));
        fs::write(&file, vec![0; duration_s]).unwrap();
        prepare_resume();
        node.get_process().send_signal(Signal::CONT);
    }
}

#[test]
#[ignore = "slow"]
fn payment_whose_timeout_passes_in_suspend_fails() {
    let mut network = Network::start_line(2);
    let suspend = make_suspendable(&mut network.nodes[0]);
    network.wait_until_idle();
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    let address = payee.get_address();
    payee.get_process().send_signal(Signal::STOP);
    let arguments = ["pay", &address, "4.00", "--id", PAYMENT_ID, "--timeout", "10"];
    let _command = Process::spawn(payer.create_command(&arguments));
    payer.wait_for_payment_status(PAYMENT_ID, "pending");
    suspend(payer, 12, &|| payee.get_process().send_signal(Signal::CONT));
    payer.run(&["status", PAYMENT_ID, "--wait"]).expect_code(3);
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS; 2]);
}

#[test]
#[ignore = "slow"]
fn invoice_whose_lifetime_passes_in_suspend_expires() {
    let mut network = Network::start_line(2);
    let suspend = make_suspendable(&mut network.nodes[1]);
    network.wait_until_idle();
    let [payer, payee] = &network.nodes[..] else { panic!("expected two nodes") };
    let invoice = payee.run(&["invoice", "4.00", "--lifetime", "8"]).expect_code(0).stdout;
    suspend(payee, 10, &|| ());
    payer.run(&["pay", &invoice]).expect_code(3);
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS; 2]);
}

#[test]
fn default_api_port_survives_restarts_unless_it_is_taken() {
    // Its own loopback address keeps other tests' nodes off the port.
    let (mut node, _directory) =
        start_single_node(|it| it.api_listen.set_ip(draw_loopback_address().into()));
    let get_address = |node: &Node| node.home.find_api_address().unwrap().unwrap();
    let address = get_address(&node);
    let _open_connection = open_connection(&node);
    node.kill();
    node.start();
    assert_eq!(get_address(&node), address);
    node.kill();
    let _listener = TcpListener::bind(address).unwrap();
    node.start();
    node.get_process().wait_for_log("the API's port is taken");
    assert_eq!(node.get_balance(), 0);
}

#[test]
#[ignore = "slow"]
fn idle_connections_do_not_lock_the_wallet_out_and_are_dropped() {
    let (node, _directory) =
        start_single_node(|it| it.api_limits.max_connection_count = 64.try_into().unwrap());
    let connections: Vec<_> = (0..128).map(|_| open_connection(&node)).collect();
    assert_eq!(node.get_balance(), 0);
    for mut connection in connections {
        assert_eq!(retry_interrupted(|| connection.read(&mut [0])).unwrap(), 0);
    }
}

#[test]
#[ignore = "slow"]
fn client_that_never_reads_is_dropped() {
    let (node, _directory) =
        start_single_node(|it| it.api_limits.max_connection_count = 1.try_into().unwrap());
    let mut connection = open_connection(&node);
    connection.set_write_timeout(Some(TIMEOUT)).unwrap();
    let request = format_request(&node, "GET", "/metrics", "").replace("HTTP/1.0", "HTTP/1.1");
    let error = std::iter::repeat_with(|| connection.write_all(request.as_bytes()))
        .find_map(Result::err)
        .unwrap();
    assert!([ErrorKind::ConnectionReset, ErrorKind::BrokenPipe].contains(&error.kind()), "{error}");
    assert_eq!(send_request(&node, "GET", "/v1/info", "").status, 200);
}

/// Starts a node whose only neighbor is the returned socket.
fn start_with_neighbor_socket() -> (Node, UdpSocket, TempDir) {
    let ip = draw_loopback_address();
    let (socket, address) = (UdpSocket::bind((ip, 0)).unwrap(), SocketAddr::from((ip, 7500)));
    let (node, directory) = start_single_node(|config| {
        (config.udp_listen, config.neighbors) =
            (Some(address), vec![socket.local_addr().unwrap().into()]);
    });
    socket.connect(address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    (node, socket, directory)
}

#[test]
fn neighbor_that_keeps_changing_its_session_leaves_a_bounded_log() {
    let (node, socket, _directory) = start_with_neighbor_socket();
    let node_key: NodeKey = get_text(&node.run_json(&["address"])["key"]).parse().unwrap();
    let (start, mut buffer, identity) = (Instant::now(), [0; 1500], Identity::from_seed(&[1; 32]));
    // A phone on a local link.
    let sender = (identity.key(), 0_u8, false, None::<meshpay_protocol::Credential>);
    let mut echo = None::<[u8; 8]>;
    for session in (1..=1000_u64).map(u64::to_be_bytes) {
        let sign = |echo| identity.sign(&hash("link-hello", &(sender, node_key, [session, echo])));
        let hello = (sender, session, echo.map(|echo| (echo, sign(echo))), false);
        socket.send(&[&b"MP\x06\x02"[..], &encode(&hello)].concat()).unwrap();
        // The node's hello has its own session, and then the echo of this one.
        while buffer[3] != 2 || buffer[48..56] != session {
            retry_interrupted(|| socket.recv(&mut buffer)).unwrap();
        }
        echo = buffer[39..47].try_into().ok();
    }
    node.get_process().wait_for_log("link down");
    let line_count = node.get_process().get_log().matches("link ").count() as u64;
    assert!((20..=22 + start.elapsed().as_secs() / 10).contains(&line_count), "{line_count}");
}

#[test]
fn neighbor_of_another_version_is_named_while_it_sends() {
    let (node, socket, _directory) = start_with_neighbor_socket();
    let expected = format!("{} runs protocol version 1", socket.local_addr().unwrap());
    let is_named = || node.run(&["status"]).stdout.contains(&expected);
    wait_until("the node warns", || {
        socket.send(&[&b"MP\x01"[..], &[7; 16]].concat()).unwrap();
        is_named()
    });
    node.get_process().wait_for_log("the neighbor runs another protocol version");
    wait_until("the warning has ended", || !is_named());
}

#[test]
#[ignore = "slow"]
fn mesh_options_in_the_configuration_take_effect() {
    let mut network = Network::start(3, &[[0, 2]]);
    network.pay_invoice(0, 2, "1.00");
    network.wait_until_idle();
    let relay = &mut network.nodes[1];
    relay.kill();
    let (path, text) =
        (relay.home.get_config_path(), fs::read_to_string(relay.home.get_config_path()));
    let write_option =
        |option| fs::write(&path, format!("{}\n[mesh]\n{option}\n", text.as_ref().unwrap()));
    write_option("rely = false").unwrap();
    relay.run(&["node"]).expect_error(1, "unknown field `rely`");
    write_option("relay = false").unwrap();
    relay.start();
    let (_, invoice) = network.nodes[2].create_invoice("1.00", "");
    let exit = network.nodes[0].run(&["pay", &invoice, "--timeout", "8"]).expect_code(3);
    assert_contains(&exit.stdout, "Failed to pay");
}
