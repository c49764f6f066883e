//! `pay --first` after a reboot (`journal/bugs/first-id-after-reboot.md`).

use crate::support::network::{Network, PAYMENT_ID};
use crate::support::process::{assert_contains, wait_until};

#[test]
#[ignore = "slow"]
#[should_panic(expected = "the first request is undecided")]
fn first_request_of_a_chosen_id_fails_without_the_ledger_after_a_reboot() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    [0, 2].into_iter().for_each(|index| network.nodes[index].kill());
    network.nodes[0].start();
    let payer = &network.nodes[0];
    wait_until("the channel has resumed", || payer.is_idle());
    let arguments = ["pay", &address, "5000.00", "--id", PAYMENT_ID, "--first"];
    let exit = payer.run(&[&arguments[..], &["--timeout=10", "--json"]].concat());
    assert_ne!(exit.parse_json()["status"], "recovering", "the first request is undecided");
    assert_contains(&exit.expect_code(3).stdout, "no_liquidity");
}
