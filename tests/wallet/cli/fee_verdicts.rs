//! Quotes, failures and batches name the fees that their payments meet.

use std::fs;

use crate::support::network::Network;
use crate::support::process::{assert_contains, wait_until};

fn set_relay_fee(network: &mut Network, base_cents: u64) {
    network.nodes[1].kill();
    network.nodes[1].edit_config(|config| config.fees.base_cents = base_cents);
    network.nodes[1].start();
    network.wait_until_idle();
}

#[test]
fn quote_for_the_whole_balance_has_the_fee_limit_of_its_payment() {
    let mut network = Network::start_line(3);
    set_relay_fee(&mut network, 600);
    let (payer, address) = (&network.nodes[0], network.nodes[2].get_address());
    for option in ["--quote", "--timeout=10"] {
        let exit = payer.run(&["pay", &address, "--all", option]).expect_code(3);
        assert_contains(&exit.stdout, "The relays charge 6.00, and your maximum fee is 4.70");
    }
    payer.run_json(&["pay", &address, "--all", "--max-fee=6.00"]);
}

#[test]
fn failure_names_a_fee_above_the_balance() {
    let mut network = Network::start_line(3);
    set_relay_fee(&mut network, 20_000);
    let exit = network.nodes[0].run(&["pay", &network.nodes[2].get_address(), "1.00", "--quote"]);
    assert_contains(&exit.expect_code(3).stdout, "fee of 200.00");
}

#[test]
#[ignore = "slow"]
fn batch_counts_the_fees_of_recipients_that_are_out_of_reach() {
    let mut network = Network::start(4, &[[0, 1], [1, 2], [1, 3]]);
    let [present, absent] = [2, 3].map(|index| network.nodes[index].get_address());
    network.nodes[3].kill();
    wait_until("the first recipient has a quote", || {
        network.nodes[0].run(&["pay", &present, "1.00", "--quote"]).code == Some(0)
    });
    let path = network.directory.path().join("list.csv");
    fs::write(&path, format!("address,amount\n{absent},49.99\n{present},49.98\n")).unwrap();
    let arguments =
        ["pay-all", path.to_str().unwrap(), "--batch=wages", "--timeout=3", "--parallel=1"];
    network.nodes[0].run(&arguments).expect_error(1, "needs 99.97 and 0.04 in fees");
}
