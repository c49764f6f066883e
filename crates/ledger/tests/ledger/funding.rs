//! Funding locks at a close, and their claims (V9).

use std::sync::Arc;
use std::time::Duration;

use meshpay_ledger::{ActionError, Ledger};
use meshpay_protocol::codec::encode;
use meshpay_protocol::funding::{
    DirectClaim, Draw, FundingClaim, FundingCondition, FundingEntry, FundingId, FundingLock,
    Voucher,
};
use meshpay_protocol::ledger::{Action, Consent, Signed, SyncNonce, SyncRequest};
use meshpay_protocol::limits::{CLAIM_PERIOD, DISPUTE_WINDOW};
use meshpay_protocol::state::Operation::{AddFunding, Redeem};
use meshpay_protocol::state::Side::{A, B};
use meshpay_protocol::state::{ChannelState, Side};
use meshpay_protocol::{Amount, PaymentId, Proof, Receipt, ReservationId, Secret, Terms};

use crate::fixture::*;

/// A last hop's lock that expires at [`START`].
pub fn build_funding_lock(id: u64, capacity: u64) -> Arc<FundingLock> {
    let [funder, beneficiary] = [200, 201].map(|seed| create_identity(seed).key());
    let (id, amount) = (FundingId::new(ReservationId(id.to_be_bytes()), [0; 4]), Amount(capacity));
    let condition = FundingCondition { id, funder, beneficiary, capacity: amount, expiry: START };
    Arc::new(FundingLock {
        condition,
        amount,
        route: meshpay_protocol::Route::Clear { hops: Vec::new(), reference: None },
        payload: vec![0; 22],
    })
}

fn build_claim(lock: &FundingLock, total: u64) -> Arc<FundingClaim> {
    let (funder, beneficiary, secret) =
        (create_identity(200), create_identity(201), Secret([1; 20]));
    let draws = [Draw::new(&lock.condition, Amount(total))];
    let terms = Terms {
        payer: funder.key(),
        payee: beneficiary.key(),
        payment_id: PaymentId([1; 16]),
        invoice_id: None,
        hash: secret.bind_to_draws(&draws).to_hash(),
        amount: Amount(1),
        deadline: START,
        blinding: None,
        refund_token: None,
    };
    let voucher = Voucher::sign(&funder, &lock.condition, &draws, &terms);
    let proof = Proof { secret, receipt: Receipt::sign(&beneficiary, terms).signature };
    Arc::new(FundingClaim::Direct(DirectClaim { voucher, proof }))
}

pub fn build_filing(lock: &FundingLock, total: u64) -> Action {
    Action::FileClaim { condition: lock.condition, claim: build_claim(lock, total) }
}

pub fn close_by_consent(fixture: &mut Fixture, state: &ChannelState) {
    for side in Side::BOTH {
        fixture.apply(
            side,
            give_consent(fixture.sign_state(side.opposite(), state, None), Consent::Full),
        );
    }
}

/// Side A has offered a lock of 30 cents, of which side B has redeemed 1.
fn open_with_funding_lock() -> (Fixture, ChannelState, Arc<FundingLock>) {
    let (fixture, lock) = (Fixture::open(), build_funding_lock(0, 30));
    let redeem = Redeem { index: 0, claim: build_claim(&lock, 1) };
    let state = fixture.build_state(&[[&[AddFunding(lock.clone())], &[]], [&[], &[redeem]]]);
    (fixture, state, lock)
}

#[test]
fn lock_pays_the_highest_timely_claim_less_what_the_state_redeemed() {
    let (mut fixture, state, lock) = open_with_funding_lock();
    close_by_consent(&mut fixture, &state);
    fixture.assert_payouts([70, 101]);
    assert_eq!(fixture.ledger.audit().in_pending_locks, Amount(29));
    fixture.ledger = Ledger::restore(
        create_identity(0),
        fixture.ledger.take_changes().into_iter().map(|it| it.1),
    );
    fixture.set_time(START + CLAIM_PERIOD);
    for total in [3, 2, 3] {
        fixture.apply(B, build_filing(&lock, total));
        fixture.assert_payouts([70, 103]);
    }
    fixture.set_time(fixture.now + Duration::from_secs(1));
    fixture.apply(B, build_filing(&lock, 9));
    fixture.assert_payouts([97, 103]);
    assert_eq!(fixture.get_outcome().funding[A].get(0).unwrap().claim, Some(build_claim(&lock, 3)));
    assert_eq!(fixture.ledger.get_next_deadline(), None);
}

#[test]
fn claim_from_before_its_expiry_pays_a_channel_that_closes_after_it() {
    let (mut fixture, state, lock) = open_with_funding_lock();
    fixture.apply(A, build_filing(&lock, 3));
    fixture.set_time(START + CLAIM_PERIOD + DISPUTE_WINDOW);
    fixture.apply(B, build_filing(&lock, 9));
    fixture.submit(A, &state, None);
    fixture.set_time(fixture.now + DISPUTE_WINDOW);
    fixture.assert_payouts([97, 103]);
}

#[test]
fn only_the_receiver_ends_a_lock_and_with_the_highest_filed_claim() {
    let (mut fixture, state, lock) = open_with_funding_lock();
    let channel = fixture.opening.to_channel_id();
    let end = |total| Action::End { channel, index: 0, claim: Some(build_claim(&lock, total)) };
    let [offerer, receiver] = fixture.parties.clone();
    fixture.assert_rejected(&receiver, end(2), &ActionError::ChannelNotClosed(channel));
    fixture.apply(A, build_filing(&lock, 5));
    close_by_consent(&mut fixture, &state);
    fixture.assert_rejected(&offerer, end(2), &ActionError::UnknownLock(0));
    fixture.assert_rejected(&receiver, end(31), &ActionError::InvalidClaim);
    for total in [2, 9] {
        fixture.apply(B, end(total));
        fixture.assert_payouts([95, 105]);
    }
}

#[test]
fn declared_funding_lock_becomes_pending() {
    let (mut fixture, lock) = (Fixture::open(), build_funding_lock(0, 30));
    let mut action = fixture.sign_state(B, &fixture.build_state(&[]), None);
    let Action::Submit { submission, .. } = &mut action else { unreachable!() };
    submission.offered[0].push(AddFunding(lock.clone()));
    fixture.apply(A, action);
    fixture.apply(B, build_filing(&lock, 4));
    fixture.set_time(START + DISPUTE_WINDOW);
    fixture.assert_payouts([70, 104]);
}

#[test]
fn state_with_a_pruned_set_or_a_forged_claim_is_rejected() {
    let (mut fixture, state, lock) = open_with_funding_lock();
    let (mut pruned, mut forged) = (state.clone(), state);
    pruned.sides[A].funding = pruned.sides[A].funding.to_pruned();
    pruned.sides[A].balance.0 += 29;
    let claim = Some(build_claim(&build_funding_lock(1, 30), 1));
    forged.sides[A].funding.insert(0, FundingEntry { lock, claim, is_ended: false });
    for (state, expected) in
        [(pruned, ActionError::InvalidState), (forged, ActionError::InvalidClaim)]
    {
        fixture.assert_rejected(
            &fixture.parties[A].clone(),
            fixture.sign_state(B, &state, None),
            &expected,
        );
    }
}

#[test]
fn channel_with_5000_funding_locks_closes_at_once() {
    const LOCK_COUNT: u64 = 5000;
    let mut fixture = Fixture::fund();
    fixture.ledger.deposit(build_deposit(9, &fixture.parties[A], 3 * LOCK_COUNT)).unwrap();
    fixture.opening.parties[A].deposit.0 += 3 * LOCK_COUNT;
    fixture.open_generation(0);
    let mut state = fixture.build_state(&[]);
    for index in 0..LOCK_COUNT {
        let lock = build_funding_lock(index, 3);
        let claim = Some(build_claim(&lock, 1));
        state.sides[A].funding.insert(index, FundingEntry { lock, claim, is_ended: false });
    }
    state.sides[A].next_lock_index = LOCK_COUNT;
    state.sides[A].balance.0 -= 3 * LOCK_COUNT;
    state.sides[B].balance.0 += LOCK_COUNT;
    close_by_consent(&mut fixture, &state);
    fixture.assert_payouts([DEPOSIT, DEPOSIT + LOCK_COUNT]);

    let known_funding = Vec::from_iter(fixture.get_outcome().funding[A].get_digest());
    let sync_request =
        SyncRequest { known_funding, ..SyncRequest::new(SyncNonce([0; 16]), Vec::new()) };
    let view = fixture
        .ledger
        .handle_sync_request(START, &Signed::sign(&fixture.parties[A], sync_request))
        .unwrap();
    assert!(
        encode(&view).len() < 1000,
        "a visitor that has the outcome gets {} bytes",
        encode(&view).len()
    );

    let channel = fixture.opening.to_channel_id();
    let ends = (0..LOCK_COUNT / 2).map(|index| Action::End { channel, index, claim: None });
    assert_eq!(fixture.sync(B, ends.collect()).rejections, []);
    fixture.assert_payouts([DEPOSIT + LOCK_COUNT, DEPOSIT + LOCK_COUNT]);
    fixture.set_time(START + CLAIM_PERIOD + DISPUTE_WINDOW);
    fixture.assert_payouts([DEPOSIT + 2 * LOCK_COUNT, DEPOSIT + LOCK_COUNT]);
}
