//! Deposits, proposals, openings and provisioning.

use meshpay_base::{NodeKind, Timestamp};
use meshpay_ledger::limits::{MAX_ACTION_COUNT, MAX_PROPOSAL_COUNT};
use meshpay_ledger::provision::{ChannelPlan, Town, derive_identities};
use meshpay_ledger::wire::Deposit;
use meshpay_ledger::{ActionError, Ledger, RequestError};
use meshpay_protocol::ledger::{Action, LedgerStatus, Proposal};
use meshpay_protocol::state::Operation::Close;
use meshpay_protocol::state::Side::{A, B};
use meshpay_protocol::{Amount, Credential, NodeKey};

use crate::fixture::*;

#[test]
fn deposit_is_credited_once_per_id() {
    let (mut ledger, holder) = (Ledger::new(create_identity(0)), create_identity(1));
    assert_eq!(ledger.deposit(build_deposit(1, &holder, 5)), Ok(Amount(5)));
    assert_eq!(ledger.deposit(build_deposit(1, &holder, 5)), Ok(Amount(5)));
    assert_eq!(ledger.deposit(build_deposit(1, &holder, 6)), Err(RequestError::DepositIdReused));
    assert_eq!(ledger.deposit(build_deposit(2, &holder, 6)), Ok(Amount(11)));
}

#[test]
fn deposit_needs_a_valid_amount_and_account() {
    let (mut ledger, holder) = (Ledger::new(create_identity(0)), create_identity(1));
    for cents in [0, Amount::MAX.0 + 1] {
        let expected = RequestError::InvalidAmount(Amount(cents));
        assert_eq!(ledger.deposit(build_deposit(1, &holder, cents)), Err(expected));
    }
    let deposit = Deposit { account: NodeKey([0; 32]), ..build_deposit(1, &holder, 5) };
    assert_eq!(ledger.deposit(deposit), Err(RequestError::InvalidAccount));
    assert_eq!(ledger.audit().supply, Amount::ZERO);
}

#[test]
fn channel_opens_when_both_parties_agree() {
    let mut fixture = Fixture::fund();
    let opening = fixture.opening.clone();
    fixture.apply(A, sign_opening(&fixture.parties[A], &opening));
    assert_eq!(fixture.get_balances(), [FUNDING; 2]);
    let expected = [Proposal { opening: opening.clone(), proposer: A, refusal: None }];
    assert_eq!(fixture.sync(A, vec![]).proposals, expected);
    assert_eq!(fixture.sync(B, vec![]).proposals, expected);

    // The second round repeats both actions.
    for _ in 0..2 {
        fixture.open_generation(0);
        assert_eq!(fixture.get_balances(), [FUNDING - DEPOSIT; 2]);
    }
    let view = fixture.sync(B, vec![]);
    assert_eq!((view.proposals.len(), view.channels.len()), (0, 1));
    let certificate = &view.channels[0].certificate;
    assert!(certificate.verify() && certificate.signer == fixture.ledger.key());
    for side in [A, B] {
        let signature = &certificate.body.signatures[side];
        assert!(opening.parties[side].key.verify(&opening.to_digest(), signature));
    }
}

#[test]
fn different_openings_do_not_open_a_channel() {
    let mut fixture = Fixture::fund();
    let other = build_opening(fixture.parties.each_ref(), [DEPOSIT + 1, DEPOSIT], 0);
    fixture.apply(A, sign_opening(&fixture.parties[A], &fixture.opening));
    fixture.apply(B, sign_opening(&fixture.parties[B], &other));
    assert_eq!(fixture.get_balances(), [FUNDING; 2]);
}

#[test]
fn invalid_openings_are_rejected() {
    let mut fixture = Fixture::fund();
    let ([a, b], stranger) = (fixture.parties.clone(), create_identity(9));
    let valid = fixture.opening.clone();
    fixture.assert_rejected(&stranger, sign_opening(&stranger, &valid), &ActionError::NotParty);
    fixture.assert_rejected(&a, sign_opening(&b, &valid), &ActionError::InvalidSignature);
    let too_large = ActionError::InsufficientBalance {
        account: a.address(),
        balance: Amount(FUNDING),
        deposit: Amount(FUNDING + 1),
    };
    for (opening, expected) in [
        (build_opening([&a, &b], [0, 0], 0), ActionError::InvalidOpening),
        (build_opening([&a, &b], [1, u64::MAX], 0), ActionError::InvalidOpening),
        (build_opening([&a, &a], [1, 1], 0), ActionError::InvalidOpening),
        (
            build_opening([&a, &b], [1, 1], 1),
            ActionError::WrongGeneration { found: 1, expected: 0 },
        ),
        (build_opening([&a, &b], [FUNDING + 1, 1], 0), too_large),
    ] {
        fixture.assert_rejected(&a, sign_opening(&a, &opening), &expected);
    }
}

#[test]
fn unfunded_key_may_accept_but_not_propose() {
    let mut fixture = Fixture::fund();
    let (funded, unfunded) = (fixture.parties[A].clone(), create_identity(9));
    let opening = build_opening([&funded, &unfunded], [50, 0], 0);
    let action = sign_opening(&unfunded, &opening);
    fixture.assert_rejected(&unfunded, action.clone(), &ActionError::UnknownAccount);
    fixture.apply(A, sign_opening(&funded, &opening));
    assert_eq!(fixture.sync_as(&unfunded, vec![action]).channels.len(), 1);
}

#[test]
fn balance_cannot_fund_two_proposals() {
    let mut fixture = Fixture::fund();
    let (proposer, peers) = (fixture.parties[A].clone(), [8, 9].map(create_identity));
    let openings = peers.each_ref().map(|peer| build_opening([&proposer, peer], [FUNDING, 0], 0));
    fixture.sync(A, openings.iter().map(|opening| sign_opening(&proposer, opening)).collect());
    fixture.sync_as(&peers[0], vec![sign_opening(&peers[0], &openings[0])]);
    let expected = ActionError::InsufficientBalance {
        account: proposer.address(),
        balance: Amount::ZERO,
        deposit: Amount(FUNDING),
    };
    fixture.assert_rejected(&peers[1], sign_opening(&peers[1], &openings[1]), &expected);
}

#[test]
fn pair_reopens_only_after_a_close_and_with_the_next_generation() {
    let mut fixture = Fixture::open();
    let (a, first_id) = (fixture.parties[A].clone(), fixture.opening.to_channel_id());
    let second = build_opening(fixture.parties.each_ref(), [DEPOSIT; 2], 1);
    fixture.assert_rejected(&a, sign_opening(&a, &second), &ActionError::PairHasChannel(first_id));

    let final_state = fixture.build_state(&[[&[Close], &[Close]]]);
    let Action::Submit { submission, .. } = fixture.sign_state(B, &final_state, None) else {
        panic!()
    };
    fixture.submit(A, &final_state, None);
    fixture.open_generation(0);
    assert_eq!(fixture.get_balances(), [FUNDING; 2], "a replayed opening has no effect");

    fixture.open_generation(1);
    assert_eq!(fixture.get_status(), LedgerStatus::Open);
    let replayed = Action::Submit { channel: second.to_channel_id(), submission };
    fixture.assert_rejected(&a, replayed, &ActionError::InvalidSignature);
}

#[test]
fn proposal_past_the_limit_is_rejected() {
    let mut fixture = Fixture::fund();
    let proposer = fixture.parties[A].clone();
    let peers = derive_identities(1, MAX_PROPOSAL_COUNT as u32 + 1);
    let propose =
        |peer, cents| sign_opening(&proposer, &build_opening([&proposer, peer], [cents, 0], 0));
    let (last, others) = peers.split_last().unwrap();
    for peer in others {
        fixture.apply(A, propose(peer, 1));
    }
    fixture.assert_rejected(&proposer, propose(last, 1), &ActionError::TooManyProposals);
    // A changed proposal replaces its predecessor, and needs no room.
    fixture.apply(A, propose(&peers[1], 2));
    assert_eq!(fixture.sync_as(&peers[0], vec![]).proposals.len(), 1);
}

#[test]
fn actions_past_the_limit_get_one_rejection() {
    let mut fixture = Fixture::open();
    let action = sign_opening(&fixture.parties[A], &fixture.opening);
    let view = fixture.sync(A, vec![action; MAX_ACTION_COUNT + 5]);
    let indices: Vec<_> = view.rejections.iter().map(|each| each.action_index as usize).collect();
    assert_eq!(indices, [MAX_ACTION_COUNT]);
}

#[test]
fn sync_signed_by_another_key_is_rejected() {
    let mut fixture = Fixture::fund();
    let mut sync_request = sign_sync_request(&create_identity(9), vec![]);
    sync_request.signer = fixture.parties[A].key();
    assert_eq!(
        fixture.ledger.handle_sync_request(START, &sync_request),
        Err(RequestError::InvalidSignature)
    );
}

#[test]
fn signed_time_never_decreases() {
    let mut fixture = Fixture::open();
    fixture.now = Timestamp(5);
    assert_eq!(fixture.sync(A, vec![]).time, START);
}

/// A ring of `node_count` nodes in which each node deposits 30 cents forward and 10 backward.
pub fn build_ring(node_count: usize) -> Town {
    let identities = derive_identities(1, node_count as u32);
    let deposits = [Amount(30), Amount(10)];
    let plan = |index| ChannelPlan::new([index, (index + 1) % node_count], deposits);
    Town {
        nodes: identities.into_iter().map(|identity| (identity, NodeKind::Phone)).collect(),
        channels: (0..node_count).map(plan).collect(),
    }
}

#[test]
fn provisioning_gives_each_node_its_channels_and_is_idempotent() {
    let (town, mut ledger) = (build_ring(5000), Ledger::new(create_identity(0)));
    let lists = town.provision(&mut ledger, START).unwrap();
    for ((identity, _), list) in town.nodes.iter().zip(&lists) {
        assert_eq!((list.ledger_key, list.ledger_time), (Some(ledger.key()), START));
        assert_eq!(list.channels, ledger.list_channels(&identity.key()));
        let openings = list.channels.iter().map(|channel| &channel.certificate.body.opening);
        let own = openings.map(|each| each.parties[each.find_side(&identity.key()).unwrap()]);
        assert_eq!(own.map(|party| party.deposit).sum::<Amount>(), Amount(40));
    }
    assert_eq!(town.provision(&mut ledger, START).unwrap(), lists);
    let audit = ledger.audit();
    assert_eq!((audit.supply, audit.in_channels), (Amount(200_000), Amount(200_000)));
}

#[test]
fn two_keys_with_one_address_do_not_both_get_an_account() {
    // A birthday search found these seeds.
    let [first, second] = [4_898_454_u32, 36_101_183].map(|number| {
        let mut seed = [0; 32];
        seed[..4].copy_from_slice(&number.to_le_bytes());
        meshpay_protocol::Identity::from_seed(&seed)
    });
    assert_eq!(first.address(), second.address());
    let (mut fixture, taken) = (Fixture::fund(), ActionError::AddressTaken(first.address()));
    let proposer = fixture.parties[A].clone();
    let openings = [&first, &second].map(|peer| build_opening([&proposer, peer], [1, 0], 0));
    fixture.sync(A, openings.iter().map(|opening| sign_opening(&proposer, opening)).collect());
    assert_eq!(fixture.sync_as(&first, vec![sign_opening(&first, &openings[0])]).channels.len(), 1);
    fixture.assert_rejected(&second, sign_opening(&second, &openings[1]), &taken);
    assert_eq!(
        fixture.ledger.deposit(build_deposit(9, &second, 1)),
        Err(RequestError::InvalidAccount)
    );
}

#[test]
fn only_keys_that_the_operator_funded_get_a_credential() {
    let mut fixture = Fixture::fund();
    let (funded, invented) = (fixture.parties[A].clone(), create_identity(9));
    let opening = build_opening([&funded, &invented], [DEPOSIT, 0], 0);
    let credential = fixture.sync_as(&funded, vec![sign_opening(&funded, &opening)]).credential;
    let digest = Credential::hash_subject(funded.key(), NodeKind::Phone);
    assert!(fixture.ledger.key().verify(&digest, &credential.unwrap().signature));
    let view = fixture.sync_as(&invented, vec![sign_opening(&invented, &opening)]);
    assert_eq!((view.channels.len(), view.credential), (1, None));
}

#[test]
fn provisioned_credentials_survive_a_restart_of_the_ledger() {
    let kinds = [NodeKind::Kiosk, NodeKind::Phone];
    let town = Town {
        nodes: derive_identities(1, 2).into_iter().zip(kinds).collect(),
        channels: vec![ChannelPlan::new([0, 1], [Amount(5), Amount::ZERO])],
    };
    let mut ledger = Ledger::restore(create_identity(0), []);
    let lists = town.provision(&mut ledger, START).unwrap();
    let records = ledger.take_changes().into_iter().map(|(_, record)| record);
    let restored = Ledger::restore(create_identity(0), records);
    for ((identity, kind), list) in town.nodes.iter().zip(lists) {
        assert_eq!(list.credential.map(|credential| credential.kind), Some(*kind));
        assert_eq!(restored.issue_credential(identity.key()), list.credential);
    }
}
