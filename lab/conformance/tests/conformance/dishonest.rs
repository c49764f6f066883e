//! Dishonest payers, relays and payees. `assert_heals` checks that no honest node loses money.

use std::sync::Arc;

use meshpay_conformance::{Forgery, Kind, Setup, Status, World};
use meshpay_protocol::state::Operation::Add;
use meshpay_protocol::{Amount, Message, PaymentId, Proof, Terms};

use crate::*;

/// The dishonest payer of `path` commits the attempt with `terms`.
pub fn reveal_secret(world: &mut World, path: &[NodeIndex], terms: &Terms, proof: &Proof) {
    let last_hop = world.get_identity(path[path.len() - 2]).address();
    let message = Message::Secret { payment_id: terms.payment_id, secret: proof.secret, last_hop };
    world.deliver_forged(path[0], path[path.len() - 1], message);
}

pub fn deliver_without(world: &mut World, node: NodeIndex) {
    world.deliver_matching(|packet| !packet.involves(node));
}

#[test]
fn equivocating_payer_is_held_to_its_first_list() {
    let mut world = create_line();
    world.make_dishonest(PAYER);
    // The relay's own pending list gives the payer a signed base for two different results.
    world.pay(&[RELAY_1, PAYER], 1);
    let (lock, terms, proof) = world.forge_lock(&PATH, AMOUNT, 1);
    world.deliver_forged_list([PAYER, RELAY_1], Forgery::Concurrent, &[Add(lock)]);
    deliver_without(&mut world, PAYER);
    let state = world.get_state(RELAY_1, PAYER).0.clone();
    for index in 0..2 {
        let other = Add(world.forge_lock(&PATH, 1, 2).0);
        for list in [&[][..], &[other]] {
            world.deliver_forged_list([PAYER, RELAY_1], Forgery::Resume(index), list);
            assert_eq!(*world.get_state(RELAY_1, PAYER).0, state);
        }
    }
    reveal_secret(&mut world, &PATH, &terms, &proof);
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn rebooted_node_is_not_rolled_back_by_a_lying_resume() {
    let mut world = create_line();
    world.make_dishonest(PAYER);
    world.pay(&PATH, AMOUNT);
    world.deliver_all();
    for index in 0..world.list_evidence(PAYER, RELAY_1).len() {
        let mut world = world.clone();
        world.reboot(RELAY_1);
        world.deliver_forged_list([PAYER, RELAY_1], Forgery::Resume(index), &[]);
        assert_eq!(world.assert_heals(), PAID);
    }
}

#[test]
fn replay_of_every_message_changes_no_balance() {
    let (mut world, mut recorded) = (create_started(), Vec::new());
    while !world.get_packets().is_empty() {
        recorded.push(world.remove_packet(0));
        world.deliver(recorded.last().unwrap());
    }
    for node in PATH {
        for packet in recorded.iter().chain(recorded.iter().rev()) {
            world.deliver(packet);
            world.deliver_all();
        }
        assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
        world.reboot(node);
    }
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn close_with_any_old_state_is_answered() {
    for (node, peer) in [(PAYER, RELAY_1), (RELAY_1, RELAY_2), (RELAY_2, PAYEE)] {
        let mut world = create_line();
        world.make_dishonest(node);
        for _ in 0..2 {
            world.pay(&PATH, AMOUNT);
            world.deliver_all();
        }
        let evidence_count = world.list_evidence(node, peer).len();
        assert!(evidence_count >= 4);
        for index in 0..evidence_count {
            let mut world = world.clone();
            world.submit_evidence(node, peer, index, meshpay_protocol::ledger::Consent::Withheld);
            world.advance_time(29 * meshpay_conformance::DAY);
            assert_eq!(world.assert_heals()[peer], 2 * PAID[peer]);
        }
    }
}

#[test]
fn withheld_secret_is_refunded_at_claim_expiry() {
    let mut world = create_locked();
    world.make_dishonest(PAYER);
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn withheld_settlement_pays_nobody() {
    let mut world = create_settling();
    world.make_dishonest(PAYEE);
    assert_eq!(world.assert_heals(), REFUNDED);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Committed));
}

#[test]
fn silent_relay_costs_no_honest_node_money_at_any_step() {
    for relay in [RELAY_1, RELAY_2] {
        let mut world = create_started();
        while !world.get_packets().is_empty() {
            let mut fork = world.clone();
            fork.make_dishonest(relay);
            let gains = fork.assert_heals();
            assert_eq!(gains[PAYEE] > 0, fork.get_status(PAYMENT) == Some(Status::Saved));
            let packet = world.remove_packet(0);
            world.deliver(&packet);
        }
    }
}

#[test]
fn lock_that_a_relay_diverts_is_released() {
    let detour = 4;
    let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], [2, 3], [1, 4], [4, 3]]));
    world.pay(&PATH, AMOUNT);
    world.deliver_one(PAYER, Kind::Update);
    world.drop_packets();
    let lock = build_forward(&world, RELAY_1, PAYER);
    world.deliver_forged_list([RELAY_1, detour], Forgery::Concurrent, &[Add(Arc::new(lock))]);
    assert_eq!((count_locks(&world, detour, RELAY_1), count_locks(&world, detour, PAYEE)), (1, 0));
    assert_eq!(world.assert_heals(), [0; 5]);
}

#[test]
fn relay_that_takes_the_next_fee_is_refused() {
    let mut world = create_started();
    world.deliver_one(PAYER, Kind::Update);
    world.drop_packets();
    let mut lock = build_forward(&world, RELAY_1, PAYER);
    lock.amount = Amount(AMOUNT);
    world.deliver_forged_list([RELAY_1, RELAY_2], Forgery::Concurrent, &[Add(Arc::new(lock))]);
    // The next relay still keeps the fee that its layer names, so too little reaches the payee.
    assert_eq!(world.get_channel(RELAY_2, PAYEE).locks[0].amount, Amount(AMOUNT - 1));
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn reused_lock_is_paid_once() {
    let mut world = create_line();
    let (lock, terms, proof) = world.forge_lock(&PATH, AMOUNT, 1);
    world.deliver_forged_list(
        [PAYER, RELAY_1],
        Forgery::Concurrent,
        &[Add(lock.clone()), Add(lock.clone())],
    );
    deliver_without(&mut world, PAYER);
    reveal_secret(&mut world, &PATH, &terms, &proof);
    deliver_without(&mut world, PAYER);
    world.deliver_forged_list([PAYER, RELAY_1], Forgery::Countersigning, &[Add(lock)]);
    deliver_without(&mut world, PAYER);
    reveal_secret(&mut world, &PATH, &terms, &proof);
    assert_eq!(world.assert_heals()[RELAY_2..], PAID[RELAY_2..]);
}

#[test]
fn forged_accept_and_refusal_are_ignored() {
    let mut world = create_locked();
    let accept = world.take_packet(PAYEE, Kind::Accept);
    world.deliver_forged(RELAY_1, PAYER, accept.get_message().clone());
    assert_eq!(world.get_status(PAYMENT), Some(Status::Pending));
    let hash = get_incoming_lock(&world, PAYEE, RELAY_2).condition.hash;
    world.deliver_forged(
        RELAY_1,
        PAYEE,
        Message::Abort { payment_id: PaymentId([0; 16]), attempt: hash.into() },
    );
    assert_eq!(world.assert_heals(), PAID);
}

/// Only the cipher of payer and payee authenticates the terms (P4).
#[test]
fn payload_of_another_payer_or_direction_is_refused() {
    let (forger, payee, victim) = (0, 1, 2);
    let mut world = World::new(&Setup::build_line(3));
    let victim_key = world.get_identity(victim).key();
    let impersonating = Lock::clone(
        &world.forge_lock_with(&[forger, payee], AMOUNT, 1, |terms| terms.payer = victim_key).0,
    );
    // What the payee sealed as a payer to the victim comes back, unchanged or with the roles swapped.
    let (sent, mut terms, _) = world.forge_lock(&[payee, victim], AMOUNT, 2);
    (terms.payer, terms.payee) = (terms.payee, terms.payer);
    // Even an onion that the victim itself has made does not authenticate the payload.
    let (genuine, genuine_terms, _) = world.forge_lock(&[victim, payee], AMOUNT, 2);
    terms.blinding = genuine_terms.blinding;
    let mut reflected = Lock { route: genuine.route.clone(), ..Lock::clone(&sent) };
    reflected.condition = genuine.condition;
    let mut rehashed = reflected.clone();
    rehashed.condition = terms.to_condition().unwrap();
    rehashed.payload.splice(..40, genuine.payload[..40].iter().copied());
    let list =
        [impersonating, Lock::clone(&sent), reflected, rehashed].map(|lock| Add(Arc::new(lock)));
    world.deliver_forged_list([forger, payee], Forgery::Concurrent, &list);
    assert_eq!(count_locks(&world, payee, forger), list.len());
    assert!(world.get_packets().iter().all(|packet| packet.get_kind() == Kind::Update));
    world.deliver_forged_list([forger, payee], Forgery::Countersigning, &[]);
    assert_eq!(count_locks(&world, payee, forger), 0);
}
