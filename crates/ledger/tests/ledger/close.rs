//! Cooperative closes, disputes and the claims on pending locks.

use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_ledger::ActionError;
use meshpay_protocol::ledger::{Action, Claim, Consent, DisputeStatus, LedgerStatus};
use meshpay_protocol::limits::{CLAIM_PERIOD, DISPUTE_WINDOW};
use meshpay_protocol::state::Operation::{Add, Close, Drop, Settle};
use meshpay_protocol::state::Side::{A, B};
use meshpay_protocol::state::{BootNonce, ChannelState, ListError, SignedState};
use meshpay_protocol::{Amount, Proof};

use crate::fixture::*;

const SECOND: Duration = Duration::from_secs(1);

/// A channel in whose version 1 side A offers a lock of 30 cents, and that lock's proof.
fn open_with_lock() -> (Fixture, ChannelState, Proof) {
    let (fixture, (lock, proof)) = (Fixture::open(), build_lock(1, 30));
    let state = fixture.build_state(&[[&[Add(lock)], &[]]]);
    (fixture, state, proof)
}

/// The same channel, closed with the lock pending, and the action that files the proof.
fn close_with_lock() -> (Fixture, Action) {
    let (mut fixture, state, proof) = open_with_lock();
    fixture.submit(A, &state, None);
    fixture.set_time(START + DISPUTE_WINDOW);
    fixture.assert_payouts([70, 100]);
    (fixture, build_filing(&state, proof))
}

fn build_filing(state: &ChannelState, proof: Proof) -> Action {
    Action::FileProof { condition: state.sides[A].locks[&0].lock.condition, proof }
}

#[test]
fn final_state_pays_at_once() {
    let (mut fixture, locked, proof) = open_with_lock();
    let settle = Settle { index: 0, proof: proof.clone() };
    let state = locked.advance(A, &[Close], &[settle]).unwrap();
    fixture.submit(A, &state, Some(vec![Close]));
    fixture.assert_payouts([70, 130]);
    assert_eq!(fixture.get_outcome().locks[0].claim, Claim::Paid(proof));
    assert_eq!(fixture.ledger.get_next_deadline(), None);
}

#[test]
fn one_close_flag_or_an_open_lock_starts_a_dispute() {
    let (fixture, locked, _) = open_with_lock();
    let one_flag = fixture.build_state(&[[&[Close], &[]]]);
    for state in [one_flag, locked.advance(A, &[Close], &[Close]).unwrap()] {
        let mut fixture = fixture.clone();
        fixture.submit(B, &state, None);
        let submitted = [None, Some(((state.version, false), Consent::Withheld))];
        let (ends_at, balances) =
            (Some(START + DISPUTE_WINDOW), Some(state.sides.map(|it| it.balance)));
        let expected = LedgerStatus::Disputed(DisputeStatus { ends_at, submitted, balances });
        assert_eq!(fixture.get_status(), expected);
    }
}

#[test]
fn opening_is_evidence_without_a_signature() {
    let mut fixture = Fixture::open();
    let (channel, evidence) = (fixture.opening.to_channel_id(), SignedState::new(&fixture.opening));
    fixture.apply(A, build_submission(channel, evidence));
    fixture.set_time(START + DISPUTE_WINDOW);
    fixture.assert_payouts([100, 100]);
}

#[test]
fn newest_state_wins_until_the_last_second_of_the_window() {
    let (mut fixture, locked, proof) = open_with_lock();
    let settled = locked.advance(B, &[Settle { index: 0, proof }], &[]).unwrap();
    let dropped = settled.advance(A, &[Drop { index: 0 }], &[]).unwrap();
    fixture.submit(A, &fixture.build_state(&[]), None);
    for (delay, payouts) in [(DISPUTE_WINDOW - SECOND, [70, 130]), (DISPUTE_WINDOW, [100, 100])] {
        let mut fixture = fixture.clone();
        fixture.set_time(START + delay);
        fixture.submit(B, &dropped, None);
        fixture.set_time(START + DISPUTE_WINDOW);
        fixture.assert_payouts(payouts);
    }
}

#[test]
fn newer_submission_replaces_and_older_does_not() {
    let (mut fixture, locked, _) = open_with_lock();
    let initial = fixture.build_state(&[]);
    for state in [&initial, &locked, &initial] {
        fixture.submit(B, state, None);
        fixture.set_time(fixture.now + SECOND);
    }
    fixture.set_time(START + DISPUTE_WINDOW);
    fixture.assert_payouts([70, 100]);
}

#[test]
fn lists_on_one_state_merge() {
    let mut fixture = Fixture::open();
    let initial = fixture.build_state(&[]);
    fixture.submit(A, &initial, Some(vec![Add(build_lock(1, 20).0)]));
    fixture.submit(B, &initial, Some(vec![Add(build_lock(2, 30).0)]));
    fixture.set_time(START + DISPUTE_WINDOW);
    fixture.assert_payouts([70, 80]);
}

#[test]
fn list_on_an_older_state_is_not_applied_again() {
    let (mut fixture, locked, _) = open_with_lock();
    fixture.submit(B, &fixture.build_state(&[]), Some(vec![Add(build_lock(1, 30).0)]));
    fixture.submit(A, &locked, None);
    fixture.set_time(START + DISPUTE_WINDOW);
    fixture.assert_payouts([70, 100]);
}

#[test]
fn final_state_ends_a_dispute() {
    let mut fixture = Fixture::open();
    fixture.submit(A, &fixture.build_state(&[]), None);
    fixture.submit(B, &fixture.build_state(&[[&[Close], &[Close]]]), None);
    fixture.assert_payouts([100, 100]);
    fixture.set_time(START + DISPUTE_WINDOW);
    fixture.assert_payouts([100, 100]);
}

#[test]
fn invalid_evidence_is_rejected() {
    let (mut fixture, locked, proof) = open_with_lock();
    let edit = |change: &dyn Fn(&mut ChannelState)| {
        let mut state = locked.clone();
        change(&mut state);
        fixture.sign_state(B, &state, None)
    };
    let wrong_proof = build_lock(2, 30).1;
    let settle_wrongly = |state: &mut ChannelState| {
        state.sides[A].locks.get_mut(&0).unwrap().proof = Some(wrong_proof.clone());
        state.sides[B].balance = Amount(130);
    };
    let sign_list = |list| fixture.sign_state(B, &locked, Some(list));
    let cases = [
        (fixture.sign_state(A, &locked, None), ActionError::InvalidSignature),
        (edit(&|state| state.sides[A].balance.0 += 1), ActionError::InvalidState),
        (edit(&|state| state.sides[A].balance.0 = u64::MAX), ActionError::InvalidState),
        (edit(&|state| state.sides[A].next_lock_index = 0), ActionError::InvalidState),
        (edit(&|state| state.version = u64::MAX), ActionError::InvalidState),
        (edit(&settle_wrongly), ActionError::InvalidProof),
        (
            sign_list(vec![Add(build_lock(3, 101).0)]),
            ActionError::InvalidList(ListError::InsufficientBalance),
        ),
        (
            sign_list(vec![Settle { index: 0, proof: wrong_proof.clone() }]),
            ActionError::InvalidList(ListError::InvalidProof(0)),
        ),
        (
            sign_list(vec![Settle { index: 0, proof }; 2]),
            ActionError::InvalidList(ListError::LockNotOpen(0)),
        ),
        (build_filing(&locked, wrong_proof.clone()), ActionError::InvalidProof),
    ];
    for (action, expected) in cases {
        fixture.assert_rejected(&fixture.parties[A].clone(), action, &expected);
    }
}

#[test]
fn third_party_cannot_close_a_channel() {
    let (mut fixture, locked, _) = open_with_lock();
    let stranger = create_identity(9);
    fixture.ledger.deposit(build_deposit(9, &stranger, 1)).unwrap();
    fixture.assert_rejected(
        &stranger,
        fixture.sign_state(B, &locked, None),
        &ActionError::NotParty,
    );
}

#[test]
fn proof_pays_until_claim_expiry_and_not_after() {
    for (delay, payouts) in [(CLAIM_PERIOD, [70, 130]), (CLAIM_PERIOD + SECOND, [100, 100])] {
        let (mut fixture, filing) = close_with_lock();
        fixture.now = START + delay;
        fixture.apply(B, filing.clone());
        fixture.apply(B, filing);
        fixture.set_time(Timestamp(u64::MAX));
        fixture.assert_payouts(payouts);
    }
}

#[test]
fn filing_time_decides_when_the_close_comes_after_claim_expiry() {
    for (delay, payouts) in [(CLAIM_PERIOD, [70, 130]), (CLAIM_PERIOD + SECOND, [100, 100])] {
        let (mut fixture, locked, proof) = open_with_lock();
        fixture.set_time(START + delay);
        fixture.apply(B, build_filing(&locked, proof));
        fixture.set_time(START + 2 * CLAIM_PERIOD);
        fixture.submit(A, &locked, None);
        fixture.set_time(fixture.now + DISPUTE_WINDOW);
        fixture.assert_payouts(payouts);
    }
}

#[test]
fn proof_in_the_evidence_of_another_channel_counts_as_filed() {
    for is_in_list in [false, true] {
        let (mut fixture, _) = close_with_lock();
        let first_opening = fixture.opening.clone();
        fixture.open_generation(1);
        let (_, locked, proof) = open_with_lock();
        let list = vec![Settle { index: 0, proof }];
        if is_in_list {
            fixture.submit(A, &locked, Some(list));
        } else {
            fixture.submit(A, &locked.advance(B, &list, &[]).unwrap(), None);
        }
        fixture.opening = first_opening;
        assert_eq!(fixture.get_outcome().payouts, [Amount(70), Amount(130)]);
    }
}

#[test]
fn only_the_receiver_releases_and_a_later_proof_pays_nothing() {
    let (mut fixture, filing) = close_with_lock();
    let release = Action::Release {
        channel: fixture.opening.to_channel_id(),
        index: 0,
        boot_nonce: BootNonce([7; 8]),
    };
    let offerer = fixture.parties[A].clone();
    fixture.assert_rejected(&offerer, release.clone(), &ActionError::UnknownLock(0));
    for action in [release.clone(), release, filing] {
        fixture.apply(B, action);
        fixture.assert_payouts([100, 100]);
    }
}

#[test]
fn fence_voids_the_delayed_release_and_fence_of_an_earlier_boot() {
    let (mut fixture, _) = close_with_lock();
    let channel = fixture.opening.to_channel_id();
    let [earlier, later] = [1, 2].map(|boot| BootNonce([boot; 8]));
    let build_fence = |previous, boot_nonce| Action::Fence { channel, previous, boot_nonce };
    let build_release = |boot_nonce| Action::Release { channel, index: 0, boot_nonce };
    fixture.apply(B, build_fence(None, later));
    fixture.apply(A, build_fence(Some(later), earlier));
    let view = fixture.sync(B, vec![build_fence(None, earlier), build_release(earlier)]);
    assert_eq!(view.fences[&channel], [None, Some(later)]);
    fixture.assert_payouts([70, 100]);
    fixture.apply(B, build_release(later));
    fixture.assert_payouts([100, 100]);
}

#[test]
fn release_needs_a_closed_channel_and_an_unpaid_lock() {
    let (mut fixture, locked, proof) = open_with_lock();
    let (channel, receiver) = (fixture.opening.to_channel_id(), fixture.parties[B].clone());
    let release = Action::Release { channel, index: 0, boot_nonce: BootNonce([7; 8]) };
    fixture.submit(A, &locked, None);
    fixture.assert_rejected(&receiver, release.clone(), &ActionError::ChannelNotClosed(channel));
    fixture.apply(B, build_filing(&locked, proof));
    fixture.set_time(START + DISPUTE_WINDOW);
    fixture.assert_rejected(&receiver, release, &ActionError::LockPaid(0));
    fixture.assert_payouts([70, 130]);
}

#[test]
fn declared_lock_counts_unless_a_signed_list_covers_its_version() {
    let (_, locked, _) = open_with_lock();
    let initial = Fixture::open().build_state(&[]);
    let first_list = vec![Add(build_lock(1, 30).0)];
    for (state, list, expected) in [
        (&initial, None, 100 - 30 - 5),
        (&initial, Some(first_list), 100 - 30 - 5),
        (&initial, Some(vec![Close]), 100 - 5),
        (&locked, None, 100 - 30 - 5),
        (&locked, Some(vec![Close]), 100 - 30),
    ] {
        let mut fixture = Fixture::open();
        let offered = [vec![build_lock(1, 30).0], vec![build_lock(2, 5).0]];
        fixture.apply(A, declare_locks(fixture.sign_state(B, &initial, Some(vec![])), offered));
        fixture.submit(B, state, list);
        fixture.set_time(START + DISPUTE_WINDOW);
        fixture.assert_payouts([expected, 100]);
    }
}

#[test]
fn declared_lock_may_spend_a_settled_lock_and_no_more() {
    let (mut fixture, locked, proof) = open_with_lock();
    let offered = [vec![], vec![build_lock(2, 125).0, build_lock(3, 6).0]];
    fixture.apply(B, declare_locks(fixture.sign_state(A, &locked, Some(vec![])), offered));
    fixture.apply(B, build_filing(&locked, proof));
    fixture.set_time(START + DISPUTE_WINDOW);
    fixture.assert_payouts([70, 5]);
    fixture.set_time(Timestamp(u64::MAX));
    fixture.assert_payouts([70, 130]);
}

#[test]
fn payout_before_the_window_needs_both_consents_and_full_ones_with_a_lock() {
    use Consent::*;
    let (fixture, locked, _) = open_with_lock();
    let idle = fixture.build_state(&[]);
    let declared = [vec![build_lock(2, 5).0], vec![]];
    for (state, offered, required) in [
        (&idle, Default::default(), IfIdle),
        (&idle, declared, Full),
        (&locked, Default::default(), Full),
    ] {
        for first in [Draining, Withheld, IfIdle, Full] {
            for second in [Draining, Withheld, IfIdle, Full] {
                let mut fixture = fixture.clone();
                let action = declare_locks(fixture.sign_state(B, state, None), offered.clone());
                fixture.apply(A, give_consent(action, first));
                fixture.apply(B, give_consent(fixture.sign_state(A, state, None), second));
                let is_closed = matches!(fixture.get_status(), LedgerStatus::Closed(_));
                assert_eq!(is_closed, first.min(second) >= required, "{first:?}, {second:?}");
            }
        }
    }
}
