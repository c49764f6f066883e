//! The wallet warns before a limit costs money or a sale.

use std::process::Command;

use meshpay_runtime::Home;
use rustix::process::Signal;

use crate::cli::owned::{find_total_cents, wait_for_open_channel};
use crate::support::network::{DEPOSIT_CENTS, Network, Node};
use crate::support::process::{Exit, wait_until};

fn has_warning(node: &Node, text: &str) -> bool {
    node.run_json(&["balance"])["warnings"].to_string().contains(text)
}

#[test]
fn overdue_ledger_sync_has_a_warning_until_the_next_one() {
    let mut network = Network::start_line(2);
    for (day_count, expected) in [(19, None), (28, Some("within 2 days")), (31, Some("ledger now"))]
    {
        for node in &mut network.nodes {
            node.kill();
            node.home.write_clock_offset(day_count * 86_400).unwrap();
        }
        network.nodes.iter_mut().for_each(Node::start);
        let text = expected.unwrap_or("last ledger sync");
        assert_eq!(has_warning(&network.nodes[0], text), expected.is_some(), "day {day_count}");
    }
    // The ledger's time then shows that the wall clock is wrong.
    network.sync_ledger_once(0);
    assert!(!has_warning(&network.nodes[0], "last ledger sync"));
}

#[test]
fn replaced_device_warns_of_its_duplicate_key_and_states_no_total() {
    let mut network = Network::start_line(2);
    network.sync_ledger_once(1);
    assert_eq!(find_total_cents(&network.nodes[1]), Some(DEPOSIT_CENTS));
    let directory = network.directory.path().join("second");
    Exit::run(
        Command::new("cp").arg("-a").arg(network.nodes[1].home.get_directory()).arg(&directory),
    )
    .expect_code(0);
    let mut second = Node { home: Home::new(directory), process: None };
    second.edit_config(|config| {
        config.api_listen.set_port(0);
        config.udp_listen.as_mut().unwrap().set_port(0);
    });
    network.nodes[1].get_process().send_signal(Signal::STOP);
    second.start();
    wait_for_open_channel(&second);
    network.nodes[0].run_json(&["pay", &second.create_invoice("3.00", "").1]);
    wait_until("the payment has settled", || network.nodes[0].is_idle());
    assert!(!has_warning(&second, "Another device"));
    second.kill();

    let first = &mut network.nodes[1];
    first.get_process().send_signal(Signal::CONT);
    wait_until("the first device warns", || has_warning(first, "Another device with this wallet"));
    assert_eq!(find_total_cents(first), None);
    first.kill();
    first.start();
    wait_until("the first device has the new balance", || {
        first.get_balance() == DEPOSIT_CENTS + 300
    });
    assert!(!has_warning(first, "Another device"));
}
