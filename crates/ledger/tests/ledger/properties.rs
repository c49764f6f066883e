//! Random histories of two parties that sign anything, and random bytes.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::Timestamp;
use meshpay_ledger::wire::{Request, Response, WIRE_VERSION};
use meshpay_ledger::{Ledger, LedgerState};
use meshpay_protocol::codec::{decode_versioned, encode_versioned};
use meshpay_protocol::ledger::{Action, LedgerStatus};
use meshpay_protocol::state::{BootNonce, ChannelState, Operation, Side};
use meshpay_protocol::{Amount, ReleaseCause, ReleaseReason};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::fixture::*;

#[derive(Clone, Debug)]
enum Step {
    /// Both parties sign a successor of an earlier state, which may fork the channel.
    Advance(usize, [Vec<Operation>; 2]),
    Submit(Side, usize, Option<Vec<Operation>>),
    FileProof(u8),
    Release(Side, u64),
    Fence(Side, Option<u8>, u8),
    Wait(Duration),
}

fn generate_list() -> impl Strategy<Value = Vec<Operation>> + Clone {
    let reason = ReleaseReason::Clear { cause: ReleaseCause::Aborted, hop_count: 0 };
    let operation = prop_oneof![
        4 => (0..2u8).prop_map(|seed| Operation::Add(build_lock(seed, 30).0)),
        3 => (0..2u64, 0..2u8)
            .prop_map(|(index, seed)| Operation::Settle { index, proof: build_lock(seed, 30).1 }),
        1 => (0..2u64).prop_map(move |index| Operation::Release { index, reason }),
        1 => (0..2u64).prop_map(|index| Operation::Drop { index }),
        1 => Just(Operation::Close),
    ];
    prop::collection::vec(operation, 0..3)
}

fn generate_step() -> impl Strategy<Value = Step> {
    let (side, list) = (prop::sample::select(&Side::BOTH[..]), generate_list());
    prop_oneof![
        5 => (0..2usize, [list.clone(), list.clone()]).prop_map(|(age, l)| Step::Advance(age, l)),
        2 => (side.clone(), 0..3usize, prop::option::of(list))
            .prop_map(|(side, age, list)| Step::Submit(side, age, list)),
        1 => (0..2u8).prop_map(Step::FileProof),
        1 => (side.clone(), prop::option::of(0..2u8), 0..2u8)
            .prop_map(|(side, previous, boot)| Step::Fence(side, previous, boot)),
        1 => (side, 0..2u64).prop_map(|(side, index)| Step::Release(side, index)),
        1 => (0..40u64).prop_map(|days| Step::Wait(Duration::from_secs(days * 86_400))),
    ]
}

fn apply_step(fixture: &mut Fixture, states: &mut Vec<ChannelState>, step: Step) {
    let get_state = |age: usize| &states[states.len().saturating_sub(age + 1)];
    let channel = fixture.opening.to_channel_id();
    let make_nonce = |boot| BootNonce([boot; 8]);
    let (side, action) = match step {
        Step::Advance(age, [a, b]) => {
            let next = get_state(age).advance(Side::A, &a, &b);
            return states.extend(next);
        }
        Step::Wait(duration) => return fixture.set_time(fixture.now + duration),
        Step::Submit(side, age, list) => {
            let offered = [0, 1].map(|seed| vec![build_lock(seed, 30).0; age]);
            (
                side,
                declare_locks(fixture.sign_state(side.opposite(), get_state(age), list), offered),
            )
        }
        Step::FileProof(seed) => {
            let (lock, proof) = build_lock(seed, 30);
            (Side::A, Action::FileProof { condition: lock.condition, proof })
        }
        Step::Release(side, index) => {
            (side, Action::Release { channel, index, boot_nonce: make_nonce(0) })
        }
        Step::Fence(side, previous, boot) => (
            side,
            Action::Fence {
                channel,
                previous: previous.map(make_nonce),
                boot_nonce: make_nonce(boot),
            },
        ),
    };
    let first = fixture.sync(side, vec![action.clone()]);
    let second = fixture.sync(side, vec![action]);
    assert_eq!(first, second, "every action is idempotent");
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    /// The second ledger is rebuilt from its stored records after every step, and a follower
    /// that applies only the changes must equal it.
    #[test]
    fn money_is_conserved_and_a_restart_changes_nothing(
        steps in prop::collection::vec(generate_step(), 1..30),
    ) {
        let mut fixtures = [Fixture::open(), Fixture::open()];
        let mut states = [0, 1].map(|_| vec![fixtures[0].build_state(&[])]);
        let mut stored = BTreeMap::new();
        let mut follower = LedgerState::load(create_identity(0).key(), []);
        for step in steps {
            for (fixture, states) in fixtures.iter_mut().zip(&mut states) {
                apply_step(fixture, states, step.clone());
            }
            let changes = fixtures[1].ledger.take_changes();
            follower.apply_changes(changes.iter().map(|(_, record)| record.clone()));
            stored.extend(changes);
            fixtures[1].ledger = Ledger::restore(create_identity(0), stored.values().cloned());
            prop_assert_eq!(&follower, &*fixtures[1].ledger);
            prop_assert_eq!(fixtures[0].sync(Side::A, vec![]), fixtures[1].sync(Side::A, vec![]));
        }
        for fixture in &mut fixtures {
            fixture.set_time(Timestamp(u64::MAX));
            if fixture.get_status() != LedgerStatus::Open {
                let total: Amount = fixture.get_outcome().payouts.into_iter().sum();
                prop_assert_eq!(total, Amount(2 * DEPOSIT));
            }
        }
        prop_assert_eq!(fixtures[0].get_status(), fixtures[1].get_status());
    }

    /// The parties sign the damaged actions, so they reach the rules.
    #[test]
    fn damaged_request_never_panics_or_loses_money(
        edits in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let mut fixture = Fixture::open();
        let state = fixture.build_state(&[[&[Operation::Add(build_lock(1, 30).0)], &[]]]);
        let list = vec![Operation::Add(build_lock(2, 30).0)];
        let sync_request = sign_sync_request(&fixture.parties[0], vec![fixture.sign_state(Side::B, &state, Some(list))]);
        let mut bytes = encode_versioned(WIRE_VERSION, &Request::SyncRequest(sync_request));
        for (index, byte) in edits {
            *index.get_mut(&mut bytes) = byte;
        }
        let _ = decode_versioned::<Response>(WIRE_VERSION, &bytes);
        if let Ok(Request::SyncRequest(sync_request)) = decode_versioned(WIRE_VERSION, &bytes) {
            let sign_again = |action| match action {
                Action::Submit { submission, .. } => {
                    fixture.sign_state(Side::B, &submission.evidence.state, submission.evidence.list)
                }
                other => other,
            };
            let actions = sync_request.body.actions.into_iter().map(sign_again).collect();
            fixture.sync(Side::A, actions);
            fixture.set_time(Timestamp(u64::MAX));
            prop_assert_eq!(fixture.ledger.audit().in_pending_locks, Amount::ZERO);
        }
    }
}
