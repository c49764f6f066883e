//! Claims of which no copy reaches the ledger (`journal/bugs/vendor-loses-voucher.md`).

use crate::recovery::filings::{
    AMOUNT_CENTS, PAYER, RELAY, VENDOR, get_account_gain, pass_intervals, start_with_lost_voucher,
    try_losing_settlement,
};
use crate::support::network::FEE_CENTS;

#[test]
#[should_panic(expected = "the vendor has the saved payment")]
fn voucher_is_paid_although_the_vendor_loses_it_and_the_payer_never_returns() {
    let (network, _) = start_with_lost_voucher();
    pass_intervals(&network, 6);
    let gain = get_account_gain(&network.nodes[VENDOR]);
    assert_eq!(gain, AMOUNT_CENTS, "the vendor has the saved payment");
}

/// See `journal/bugs/relay-loses-proof.md`.
#[test]
#[should_panic(expected = "the relay has what it paid onward")]
fn relay_that_lost_a_settlement_is_paid_although_the_next_node_stays_off_the_ledger() {
    let mut network = (0..10).find_map(|_| try_losing_settlement()).expect("a link is cut in time");
    network.start_ledger();
    network.nodes[PAYER].start();
    pass_intervals(&network, 6);
    network.nodes[RELAY].start();
    let gain = get_account_gain(&network.nodes[RELAY]);
    assert_eq!(gain, AMOUNT_CENTS + FEE_CENTS, "the relay has what it paid onward");
}
