//! Machines that boot with a stale time (`journal/bugs/saved-ledger-time.md`,
//! `journal/bugs/unset-relays-refuse-correct-dates.md`).

use crate::ledger::clock::{DAY_S, UNSET_OFFSET_S, boot_line, boot_line_with_one_set_clock};
use crate::support::network::Network;

fn assert_date_accepted(network: &Network, payer: usize, payee: usize) {
    let (_, invoice) = network.nodes[payee].create_invoice("1.00", "");
    let exit = network.nodes[payer].run(&["pay", &invoice]);
    let output = format!("{}{}", exit.stdout, exit.stderr);
    assert!(!output.contains("date and time"), "the payer's date is refused");
    exit.expect_code(0);
}

#[test]
#[should_panic(expected = "the payer's date is refused")]
fn only_requester_of_a_ledger_with_a_saved_clock_pays() {
    assert_date_accepted(&boot_line(&[20 * DAY_S; 3], 0, &[2]), 2, 0);
}

#[test]
#[should_panic(expected = "the payer's date is refused")]
fn unset_node_accepts_a_correct_date_after_50_days() {
    assert_date_accepted(&boot_line_with_one_set_clock(50 * DAY_S), 0, 2);
}

#[test]
#[should_panic(expected = "the payer's date is refused")]
fn unset_relay_forwards_after_a_sync_with_a_ledger_with_a_saved_clock() {
    assert_date_accepted(&boot_line(&[20 * DAY_S, UNSET_OFFSET_S, 20 * DAY_S], 0, &[1]), 0, 2);
}
