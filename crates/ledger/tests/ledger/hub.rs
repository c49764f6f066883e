//! The claims of hub channels, and the completion of their filed vouchers (H3, H9).

use std::sync::Arc;
use std::time::Duration;

use meshpay_ledger::wire::recovery::{LockResolution, RecoveryStep};
use meshpay_ledger::{ActionError, Ledger, Record};
use meshpay_protocol::codec::{Digest, decode, encode};
use meshpay_protocol::funding::{
    FundingClaim, FundingId, FundingLock, HubFiling, HubLock, HubVoucher, HubVoucherBody,
    OpenedCondition,
};
use meshpay_protocol::ledger::Action;
use meshpay_protocol::limits::{CLAIM_PERIOD, MAX_HUB_LOCK_COUNT};
use meshpay_protocol::state::Operation::AddFunding;
use meshpay_protocol::state::Side::{A, B};
use meshpay_protocol::{Amount, End, ReservationId};

use crate::fixture::*;
use crate::funding::{build_filing, build_funding_lock, close_by_consent};
use crate::quotas::{CHANNEL_QUOTA, exhaust_quota};

const CAPACITY: u64 = 50;
const FUNDER_SEED: u8 = 200;
const HUB_SEED: u8 = 201;

fn build_routable_lock() -> Arc<FundingLock> {
    let mut lock = build_funding_lock(0, CAPACITY);
    Arc::make_mut(&mut lock).condition.id = FundingId::new_routable(ReservationId([0; 8]), [0; 4]);
    lock
}

fn get_condition() -> OpenedCondition {
    OpenedCondition::from_clear(build_routable_lock().condition)
}

/// Signs a voucher that lists [`build_lock`] of each seed and amount in `locks`.
fn sign_voucher(condition: &OpenedCondition, balance: u64, locks: &[(u8, u64)]) -> HubVoucher {
    let locks = locks.iter().map(|&(seed, cents)| build_lock(seed, cents).0);
    let locks = locks.map(|lock| HubLock { condition: lock.condition, amount: lock.amount });
    let body = HubVoucherBody {
        balance: Amount(balance),
        locks: locks.collect(),
        state_hash: Digest([1; 32]),
    };
    let digest = body.to_digest(condition);
    HubVoucher {
        body,
        signature: condition.sign(End::Payer, &create_identity(FUNDER_SEED), &digest),
    }
}

fn build_voucher_filing(end: End, version: u64, balance: u64, locks: &[(u8, u64)]) -> Action {
    let (condition, seed) =
        (get_condition(), if end == End::Payer { FUNDER_SEED } else { HUB_SEED });
    let voucher = sign_voucher(&condition, balance, locks);
    let filing =
        HubFiling::sign(&create_identity(seed), &condition, end, (version, false), voucher);
    Action::FileHubVoucher { condition: *condition, filing: Box::new(filing) }
}

fn build_proof_filing(seed: u8, cents: u64) -> Action {
    let (lock, proof) = build_lock(seed, cents);
    Action::FileProof { condition: lock.condition, proof }
}

/// Builds the claim of `voucher` with the proof of the lock `(seed, cents)`.
fn build_claim(voucher: &HubVoucher, (seed, cents): (u8, u64)) -> Arc<FundingClaim> {
    let (lock, proof) = build_lock(seed, cents);
    voucher.to_claim(|condition| (*condition == lock.condition).then(|| proof.clone())).unwrap()
}

/// Returns a closed channel on which side A's routable funding lock is pending.
fn close_with_routable_lock() -> Fixture {
    let mut fixture = Fixture::open();
    let state = fixture.build_state(&[[&[AddFunding(build_routable_lock())], &[]]]);
    close_by_consent(&mut fixture, &state);
    fixture
}

#[track_caller]
fn assert_hub_is_paid(fixture: &Fixture, cents: u64) {
    assert_eq!(fixture.get_outcome().payouts[B], Amount(DEPOSIT + cents));
}

#[test]
fn claim_pays_the_balance_and_only_the_proven_locks() {
    let (mut fixture, condition) = (close_with_routable_lock(), get_condition());
    // The parts of a split payment share one condition.
    let voucher = sign_voucher(&condition, 10, &[(1, 3), (2, 5), (1, 3)]);
    let claim = build_claim(&voucher, (1, 3));
    assert_eq!(decode(&encode(&claim)), Ok(claim.clone()));
    assert_eq!(encode(&claim).len(), 100 + 2 * 170 + 22, "two proven locks and an unproven one");
    fixture.apply(B, Action::FileClaim { condition: *condition, claim });
    assert_hub_is_paid(&fixture, 16);
}

#[test]
fn invalid_claim_is_rejected() {
    let (mut fixture, condition) = (close_with_routable_lock(), get_condition());
    let direct_condition = OpenedCondition::from_clear(build_funding_lock(0, CAPACITY).condition);
    let voucher = sign_voucher(&condition, 10, &[(1, 3)]);
    let edit_voucher = |edit: fn(&mut HubVoucherBody)| {
        let mut edited = voucher.clone();
        edit(&mut edited.body);
        build_claim(&edited, (1, 3))
    };
    let build_signed =
        |condition, balance, locks| build_claim(&sign_voucher(condition, balance, locks), (1, 3));
    let claims = [
        (condition, edit_voucher(|body| body.balance.0 += 1)),
        (condition, edit_voucher(|body| body.locks[0].amount.0 += 1)),
        (condition, edit_voucher(|body| body.locks.push(body.locks[0]))),
        (condition, voucher.to_claim(|_| Some(build_lock(2, 3).1)).unwrap()),
        (condition, build_signed(&condition, CAPACITY - 3, &[(1, 3), (2, 1)])),
        (condition, build_signed(&condition, 0, &[(1, 3); MAX_HUB_LOCK_COUNT + 1])),
        (condition, build_signed(&direct_condition, 10, &[])),
        (direct_condition, build_signed(&direct_condition, 10, &[])),
    ];
    let actions = claims.map(|(it, claim)| Action::FileClaim { condition: *it, claim });
    let requester = fixture.parties[B].clone();
    for action in actions.into_iter().chain([build_filing(&build_routable_lock(), 5)]) {
        fixture.assert_rejected(&requester, action, &ActionError::InvalidClaim);
    }
}

#[test]
fn filed_voucher_is_completed_with_the_proofs_filed_by_the_claim_expiry() {
    for end in [End::Payer, End::Payee] {
        let mut fixture = close_with_routable_lock();
        fixture.apply(A, build_proof_filing(1, 1));
        fixture.apply(A, build_voucher_filing(end, 1, 10, &[(1, 1), (2, 2), (3, 4)]));
        assert_hub_is_paid(&fixture, 11);
        let records = fixture.ledger.take_changes().into_iter();
        let records = records.map(|(_, record)| Record::decode(&record.encode()).unwrap());
        fixture.ledger = Ledger::restore(create_identity(0), records);
        fixture.set_time(START + CLAIM_PERIOD);
        fixture.apply(A, build_proof_filing(2, 2));
        assert_hub_is_paid(&fixture, 13);
        fixture.set_time(fixture.now + Duration::from_secs(1));
        fixture.apply(A, build_proof_filing(3, 4));
        fixture.assert_payouts([DEPOSIT - 13, DEPOSIT + 13]);
    }
}

/// A hop that closes after the claim expiry must pay the same total as one that has expired.
#[test]
fn late_proof_or_voucher_raises_no_claim() {
    let mut fixture = Fixture::open();
    fixture.apply(A, build_voucher_filing(End::Payee, 1, 10, &[(1, 1)]));
    fixture.set_time(START + CLAIM_PERIOD + Duration::from_secs(1));
    fixture.apply(A, build_proof_filing(1, 1));
    fixture.apply(A, build_voucher_filing(End::Payer, 2, 20, &[]));
    let state = fixture.build_state(&[[&[AddFunding(build_routable_lock())], &[]]]);
    close_by_consent(&mut fixture, &state);
    assert_hub_is_paid(&fixture, 10);
}

#[test]
fn only_a_newer_voucher_of_the_same_end_replaces_a_filed_one() {
    let mut fixture = close_with_routable_lock();
    fixture.apply(B, build_voucher_filing(End::Payee, 4, 0, &[(1, 1)]));
    fixture.apply(B, build_voucher_filing(End::Payee, 5, 0, &[(2, 2)]));
    fixture.apply(B, build_voucher_filing(End::Payee, 3, 0, &[]));
    let funder_filing = build_voucher_filing(End::Payer, 9, 0, &[]);
    fixture.apply(A, funder_filing.clone());
    fixture.apply(A, build_proof_filing(1, 1));
    assert_hub_is_paid(&fixture, 0);
    fixture.apply(A, build_proof_filing(2, 2));
    assert_hub_is_paid(&fixture, 2);

    let Action::FileHubVoucher { condition, filing } = funder_filing else { unreachable!() };
    let view = fixture.sync(B, vec![Action::QueryFilings { condition }]);
    assert_eq!(view.funding_filings[0].hub_close, Some(filing.clone()));
    let edits: [fn(&mut HubFiling); 3] =
        [|it| it.end = End::Payee, |it| it.rank.0 += 1, |it| it.voucher.body.balance.0 += 1];
    for edit in edits {
        let (mut filing, requester) = (filing.clone(), fixture.parties[A].clone());
        edit(&mut filing);
        let action = Action::FileHubVoucher { condition, filing };
        fixture.assert_rejected(&requester, action, &ActionError::InvalidClaim);
    }
}

#[test]
fn first_voucher_needs_quota_unless_a_pending_lock_waits_for_it() {
    let mut fixture = Fixture::open();
    fixture.ledger.start_run(1);
    fixture.apply(B, build_voucher_filing(End::Payer, 1, 1, &[]));
    exhaust_quota(&mut fixture, CHANNEL_QUOTA - 1);
    fixture.apply(B, build_voucher_filing(End::Payer, 2, 2, &[]));
    let (action, requester) =
        (build_voucher_filing(End::Payee, 3, 3, &[]), fixture.parties[B].clone());
    fixture.assert_rejected(
        &requester,
        action.clone(),
        &ActionError::FilingQuotaReached(CHANNEL_QUOTA),
    );
    let state = fixture.build_state(&[[&[AddFunding(build_routable_lock())], &[]]]);
    close_by_consent(&mut fixture, &state);
    fixture.apply(B, action);
    assert_hub_is_paid(&fixture, 3);
}

#[test]
fn completed_claim_pays_a_held_lock_only_once_the_operator_resumes_it() {
    let mut fixture = close_with_routable_lock();
    fixture.ledger.start_recovery(START, 1);
    fixture.ledger.apply_recovery_step(RecoveryStep::End { skips_unheard: true }).unwrap();
    fixture.apply(B, build_voucher_filing(End::Payee, 1, 10, &[(1, 1)]));
    fixture.apply(A, build_proof_filing(1, 1));
    assert_hub_is_paid(&fixture, 0);
    let held = fixture.ledger.build_recovery_status().unwrap().held_locks.remove(0);
    assert!(held.is_filed);
    let step =
        RecoveryStep::ResolveLocks { ids: vec![held.id], resolution: LockResolution::Resume };
    fixture.ledger.apply_recovery_step(step).unwrap();
    assert_hub_is_paid(&fixture, 11);
}
