//! Nodes that reach the ledger by host names, while the name server or an address is silent.

use std::net::TcpListener;

use rustix::process::Signal;

use crate::support::name_server::NameServer;
use crate::support::network::{Network, Node, draw_loopback_address};
use crate::support::process::Process;

const HOSTS: [&str; 3] = ["a.test", "b.test", "c.test"];

fn restart_with_hosts(node: &mut Node, name_server: &NameServer, hosts: &[&str]) {
    let port = node.get_ledger_address().port();
    let endpoints = Vec::from_iter(hosts.iter().map(|host| format!("{host}:{port}")));
    node.kill();
    node.edit_config(|config| config.ledger = Some(endpoints.join(",").parse().unwrap()));
    let process = Process::spawn(name_server.attach_command(node.create_command(&["node"])));
    node.process.insert(process).wait_for_log("node started");
}

#[test]
fn payer_relay_and_payee_pay_and_stop_while_their_lookups_never_return() {
    let (mut network, name_server) = (Network::start_line(3), NameServer::create());
    name_server.stop_answering();
    let mut syncs = Vec::new();
    for (index, node) in network.nodes.iter_mut().enumerate() {
        let hosts = HOSTS.map(|host| format!("{index}{host}"));
        restart_with_hosts(node, &name_server, &hosts.each_ref().map(String::as_str));
        syncs.push(Process::spawn(node.create_command(&["channel", "sync"])));
    }
    for index in 0..network.nodes.len() {
        HOSTS
            .iter()
            .for_each(|host| name_server.wait_for_blocked_lookup(&format!("{index}{host}")));
    }
    network.wait_until_idle();
    assert_eq!(network.pay_invoice(0, 2, "1.00")["status"], "saved");
    for node in &mut network.nodes {
        let process = node.process.as_mut().unwrap();
        process.send_signal(Signal::TERM);
        assert_eq!(process.wait_for_exit(), Some(0));
    }
}

#[test]
fn sync_reaches_the_second_address_of_a_name_also_without_the_name_server() {
    let (mut network, name_server) = (Network::start(2, &[]), NameServer::create());
    network.start_ledger();
    let node = &mut network.nodes[0];
    let ledger = node.get_ledger_address();
    // It takes connections and never answers, as a paused replica does.
    let silent = TcpListener::bind((draw_loopback_address(), ledger.port())).unwrap();
    name_server.set_addresses(HOSTS[0], &[silent.local_addr().unwrap().ip(), ledger.ip()]);
    restart_with_hosts(node, &name_server, &HOSTS[..1]);
    node.run_json(&["channel", "sync"]);
    name_server.stop_answering();
    node.run_json(&["channel", "sync"]);
}
