//! A channel and its successors.

use meshpay_checker::Rule::*;
use meshpay_history::Entry;

use crate::history::*;

const REFILL: u64 = 500;

/// Moves both ends of the relay's channel with the payee to a state with other refills and balances.
fn set_state(history: &mut History, refills: [u64; 2], balances: [u64; 2]) -> &mut History {
    for side in 0..2 {
        let end = history.get_end(1, side);
        (end.refills, end.balances) = (refills, balances);
        history.advance_end(1, side);
    }
    history
}

/// The relay has refilled its channel with the payee after the payment.
fn create_refilled() -> History {
    let mut history = History::new_saved();
    set_state(&mut history, [REFILL, 0], [BALANCE - AMOUNT + REFILL, BALANCE + AMOUNT]);
    history
}

/// Closes the channels, and replaces the ledger's record of the relay's channel with the payee.
fn close_with(
    history: &mut History,
    refill_a: u64,
    [payout_a, payout_b]: [u64; 2],
) -> &mut History {
    let (node_a, node_b) = (RELAY, PAYEE);
    let payout = Entry::Payout { node_a, node_b, payout_a, payout_b, refill_a, refill_b: 0 };
    history.close_channels().push(payout)
}

#[test]
fn refill_that_the_ledger_made_is_no_violation() {
    create_refilled().close_channels().assert_violations(&[]);
}

#[test]
fn refill_that_the_ledger_did_not_make_is_a_violation() {
    close_with(&mut create_refilled(), 0, [BALANCE - AMOUNT, BALANCE + AMOUNT])
        .assert_violations(&[ConstantTotal, FinalAgreement]);
}

#[test]
fn state_that_differs_from_its_successors_total_is_a_violation() {
    let mut history = History::new_saved();
    set_state(&mut history, [REFILL, 0], [BALANCE - AMOUNT, BALANCE + AMOUNT]);
    set_state(&mut history, [REFILL, 0], [BALANCE - AMOUNT + REFILL, BALANCE + AMOUNT]);
    history.close_channels().assert_violations(&[ConstantTotal]);
}

#[test]
fn refill_in_the_peers_balance_is_a_violation() {
    let mut history = History::new_saved();
    set_state(&mut history, [REFILL, 0], [BALANCE - AMOUNT, BALANCE + AMOUNT + REFILL]);
    history.close_channels().assert_violations(&[FinalAgreement, NodeBalance]);
}

#[test]
fn return_to_an_earlier_successor_is_a_violation() {
    let mut history = create_refilled();
    set_state(&mut history, [0, 0], [BALANCE - AMOUNT, BALANCE + AMOUNT]);
    close_with(&mut history, REFILL, [BALANCE - AMOUNT + REFILL, BALANCE + AMOUNT])
        .assert_violations(&[NoOldState]);
}

#[test]
fn refill_that_no_state_has_must_return_to_its_depositor() {
    let balances = [BALANCE - AMOUNT, BALANCE + AMOUNT];
    close_with(&mut History::new_saved(), REFILL, [balances[0] + REFILL, balances[1]])
        .assert_violations(&[]);
    close_with(&mut History::new_saved(), REFILL, [balances[0], balances[1] + REFILL])
        .assert_violations(&[FinalAgreement, NodeBalance]);
    close_with(&mut History::new_saved(), REFILL, balances).assert_violations(&[
        ConstantTotal,
        FinalAgreement,
        NodeBalance,
    ]);
}
