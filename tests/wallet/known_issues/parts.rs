//! Parts that wait for each other after their payee's restart (`journal/decisions/incomplete-sets.md`).

use std::time::{Duration, Instant};

use crate::ledger::closes::find_channel;
use crate::support::committed_payment::*;
use crate::support::process::wait_until;

#[test]
#[ignore = "slow"]
#[should_panic(expected = "the direct part has ended")]
fn committed_part_ends_although_the_relay_of_another_is_absent() {
    let (mut network, _link, _) = commit_payment(SPLIT_CENTS);
    let end = Instant::now() + PAYMENT_TIMEOUT + Duration::from_secs(2);
    network.nodes[PAYEE].kill();
    network.nodes[PAYEE].start();
    link_payer_to_payee(&mut network);
    wait_until("the direct channel has resumed, and the deadline has passed", || {
        find_channel(&network, PAYEE, PAYER)["phase"] == "open" && Instant::now() > end
    });
    assert!(find_payee_lock(&network, PAYER).is_null(), "the direct part has ended");
}
