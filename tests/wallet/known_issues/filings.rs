//! Claims of which no copy reaches the ledger (`journal/vendor-loses-voucher.md`).

use crate::filings::{
    AMOUNT_CENTS, VENDOR, get_account_gain, pass_intervals, start_with_lost_voucher,
};

#[test]
#[should_panic(expected = "the vendor has the saved payment")]
fn voucher_is_paid_although_the_vendor_loses_it_and_the_payer_never_returns() {
    let (network, _) = start_with_lost_voucher();
    pass_intervals(&network, 6);
    let gain = get_account_gain(&network.nodes[VENDOR]);
    assert_eq!(gain, AMOUNT_CENTS, "the vendor has the saved payment");
}
