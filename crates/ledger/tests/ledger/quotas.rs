//! The daily quotas, and the filings that they never refuse.

use meshpay_ledger::limits::{
    BASE_FILING_QUOTA, FILING_QUOTA_PER_LOCK, QUOTA_PERIOD, UNENROLLED_OPENING_QUOTA,
};
use meshpay_ledger::{ActionError, Record};
use meshpay_protocol::Identity;
use meshpay_protocol::ledger::{Action, Consent};
use meshpay_protocol::limits::{CLAIM_PERIOD, DISPUTE_WINDOW};
use meshpay_protocol::state::Operation::{Add, AddFunding, Settle};
use meshpay_protocol::state::Side::{self, A, B};
use meshpay_protocol::state::SignedState;

use crate::fixture::*;
use crate::funding::{build_filing, build_funding_lock};

pub const CHANNEL_QUOTA: u64 = BASE_FILING_QUOTA + FILING_QUOTA_PER_LOCK * 2 * DEPOSIT;

/// Side B files more claims than `quota` for locks that no channel holds.
#[track_caller]
pub fn exhaust_quota(fixture: &mut Fixture, quota: u64) {
    let first_id = fixture.now.0;
    let actions =
        (first_id..first_id + quota + 10).map(|id| build_filing(&build_funding_lock(id, 5), 1));
    let actions = Vec::from_iter(actions);
    // A repeated filing adds no record, and is confirmed again.
    for _ in 0..2 {
        let view = fixture.sync(B, actions.clone());
        assert_eq!((view.filed.len() as u64, view.rejections.len()), (quota, 10));
    }
}

#[test]
fn account_files_only_its_quota_in_each_period() {
    for (mut fixture, quota) in
        [(Fixture::fund(), BASE_FILING_QUOTA), (Fixture::open(), CHANNEL_QUOTA)]
    {
        fixture.ledger.start_run(1);
        exhaust_quota(&mut fixture, quota);
        let [first, second] = [1, 2].map(|seed| {
            let (lock, proof) = build_lock(seed, 1);
            Action::FileProof { condition: lock.condition, proof }
        });
        let requester = fixture.parties[B].clone();
        fixture.assert_rejected(&requester, first.clone(), &ActionError::FilingQuotaReached(quota));
        fixture.apply(A, second);
        fixture.set_time(START + QUOTA_PERIOD);
        fixture.apply(B, first);
    }
}

#[test]
fn exhausted_quota_refuses_no_filing_for_a_submitted_or_pending_lock() {
    // In the second case, the dispute outlasts the claim expiry.
    for (close_time, filing_time) in
        [(START, START + DISPUTE_WINDOW), (START + CLAIM_PERIOD, START + CLAIM_PERIOD)]
    {
        let (mut fixture, (lock, proof), funding_lock) =
            (Fixture::open(), build_lock(1, 30), build_funding_lock(0, 20));
        fixture.ledger.start_run(1);
        let state =
            fixture.build_state(&[[&[Add(lock.clone()), AddFunding(funding_lock.clone())], &[]]]);
        fixture.set_time(close_time);
        fixture.submit(B, &state, None);
        fixture.set_time(filing_time);
        exhaust_quota(
            &mut fixture,
            if filing_time == close_time { CHANNEL_QUOTA } else { BASE_FILING_QUOTA },
        );
        fixture.apply(B, Action::FileProof { condition: lock.condition, proof });
        fixture.apply(B, build_filing(&funding_lock, 7));
        fixture.set_time(START + 2 * CLAIM_PERIOD);
        fixture.assert_payouts([DEPOSIT - 37, DEPOSIT + 37]);
    }
}

#[test]
fn exhausted_quota_drops_no_proof_of_a_submission() {
    let (mut fixture, (lock, proof)) = (Fixture::open(), build_lock(1, 30));
    fixture.ledger.start_run(1);
    exhaust_quota(&mut fixture, CHANNEL_QUOTA);
    let add = [Add(lock)];
    let state = fixture.build_state(&[[&add, &[]], [&[], &[Settle { index: 0, proof }]]]);
    fixture.submit(B, &state, None);

    // Side A relayed the lock and has lost its disk, so its incoming lock depends on that filing.
    let relay_side = open_further_channel(&mut fixture, A, DEPOSIT);
    let mut lists: [&[_]; 2] = [&add, &add];
    lists[relay_side] = &[];
    fixture.submit(relay_side.opposite(), &fixture.build_state(&[lists]), None);
    fixture.set_time(START + 2 * CLAIM_PERIOD);
    assert_eq!(fixture.get_outcome().payouts[relay_side].0, DEPOSIT + 30);
}

#[test]
fn dispute_does_not_exhaust_the_quota_of_another_channel() {
    let mut fixture = Fixture::open();
    fixture.ledger.start_run(1);
    let (large_parties, large_opening) = (fixture.parties.clone(), fixture.opening.clone());
    let side = open_further_channel(&mut fixture, B, 1);
    let (lock, proof) = build_lock(1, 1);
    let add = [Add(lock.clone())];
    let mut lists: [&[_]; 2] = [&add, &add];
    lists[side] = &[];
    fixture.submit(side, &fixture.build_state(&[lists]), None);

    let mut large = Fixture { parties: large_parties, opening: large_opening, ..fixture.clone() };
    for version in 1..=20 {
        let ids = version * DEPOSIT..(version + 1) * DEPOSIT;
        let locks = Vec::from_iter(ids.map(|id| build_funding_lock(id, 1)));
        let adds = Vec::from_iter(locks.iter().cloned().map(AddFunding));
        let mut state = large.build_state(&[[&adds, &[]]]);
        state.version = version;
        large.submit(B, &state, None);
        large.sync(B, locks.iter().map(|lock| build_filing(lock, 1)).collect());
    }
    fixture.ledger = large.ledger;
    fixture.apply(side, Action::FileProof { condition: lock.condition, proof });
}

/// Moves `fixture` to a channel between its party `side` and a new one. Returns the former's side there.
fn open_further_channel(fixture: &mut Fixture, side: Side, deposit: u64) -> Side {
    let (party, peer) = (fixture.parties[side].clone(), create_identity(3));
    fixture.ledger.deposit(build_deposit(3, &peer, FUNDING)).unwrap();
    fixture.opening = build_opening([&party, &peer], [deposit; 2], 0);
    fixture.parties = [party.clone(), peer];
    fixture.parties.sort_by_key(Identity::key);
    fixture.open_generation(0);
    fixture.opening.find_side(&party.key()).unwrap()
}

#[test]
fn one_cent_opens_only_the_quota_of_channels_between_keys_that_were_never_funded() {
    let mut fixture = Fixture::fund();
    fixture.ledger.start_run(1);
    // A new key gets one cent from a funded account, through a channel.
    let [funded, stranger] = [fixture.parties[A].clone(), create_identity(3)];
    fixture.opening = build_opening([&funded, &stranger], [1, 0], 0);
    fixture.parties = [funded, stranger.clone()];
    for party in fixture.parties.clone() {
        fixture.sync_as(&party, vec![sign_opening(&party, &fixture.opening)]);
    }
    fixture.parties.sort_by_key(Identity::key);
    let mut state = fixture.build_state(&[]);
    state.sides.swap(0, 1);
    crate::funding::close_by_consent(&mut fixture, &state);

    let parties = [&stranger, &create_identity(4)];
    for generation in 0..=UNENROLLED_OPENING_QUOTA {
        let opening = build_opening(parties, [1, 0], generation as u32);
        let [_, view] =
            parties.map(|party| fixture.sync_as(party, vec![sign_opening(party, &opening)]));
        if generation == UNENROLLED_OPENING_QUOTA {
            return assert_eq!(
                view.rejections[0].message,
                ActionError::OpeningQuotaReached.to_string()
            );
        }
        let close = give_consent(
            build_submission(opening.to_channel_id(), SignedState::new(&opening)),
            Consent::Full,
        );
        for party in parties {
            assert_eq!(fixture.sync_as(party, vec![close.clone()]).rejections, []);
        }
    }
}

/// A known issue: the quotas limit the rate of growth, and no record is deleted.
#[test]
#[should_panic(expected = "the filing is still stored")]
fn filing_is_deleted_long_after_its_claim_expiry() {
    let (mut fixture, (lock, proof)) = (Fixture::fund(), build_lock(1, 1));
    fixture.apply(B, Action::FileProof { condition: lock.condition, proof });
    fixture.set_time(START + 40 * CLAIM_PERIOD);
    let records = fixture.ledger.take_changes();
    let has_filing = records.iter().any(|(_, record)| matches!(record, Record::Filing(..)));
    assert!(!has_filing, "the filing is still stored");
}
