//! A node that has only its key, and whose peer poses as the ledger (S9g).

use std::sync::Arc;

use meshpay_conformance::{DEPOSIT, Setup, World};
use meshpay_protocol::funding::{FundingClaim, FundingEntry};
use meshpay_protocol::ledger::Outcome;
use meshpay_protocol::{Activity, Amount, ChannelPhase, InvoiceStatus};

const PEER: usize = 0;
const VENDOR: usize = 1;
const ENDS: [usize; 2] = [PEER, VENDOR];

#[test]
fn forged_receipt_in_an_outcome_pays_no_invoice() {
    for cents in [1, 1000 * DEPOSIT] {
        let mut world = World::new(&Setup::build_line(2));
        world.make_dishonest(PEER);
        world.restore_key(VENDOR);
        world.drop_packets();
        let invoice = world.create_invoice(VENDOR, cents);
        world.deliver_forged_outcome(ENDS, world.forge_paid_outcome(ENDS, cents));
        let status = world.get_invoice_status(VENDOR, invoice);
        assert!(!matches!(status, Some(InvoiceStatus::Paid(_))), "{cents}: {status:?}");
    }
}

#[test]
fn outcome_with_a_forged_funding_claim_is_rejected() {
    for is_valid in [true, false] {
        let mut world = World::new(&Setup::build_line(2));
        world.reserve(&ENDS, 20);
        world.deliver_all();
        let mut claim = FundingClaim::clone(&world.forge_claim(&world.get_condition(&ENDS), 10));
        let FundingClaim::Direct(direct) = &mut claim else { panic!("{claim:?}") };
        direct.proof.receipt.0[0] ^= u8::from(!is_valid);
        let entry = world.list_known_funding_locks(PEER).remove(0);
        let mut outcome = Outcome { payouts: [Amount(10); 2], ..Outcome::default() };
        outcome.funding[world.get_state(PEER, VENDOR).1]
            .insert(0, FundingEntry { claim: Some(Arc::new(claim)), ..entry });
        world.make_dishonest(PEER);
        world.restore_key(VENDOR);
        world.drop_packets();
        world.deliver_forged_outcome(ENDS, outcome);
        let phase = world.get_channel(VENDOR, PEER).phase;
        assert_eq!(matches!(phase, ChannelPhase::Closed { .. }), is_valid, "{phase:?}");
    }
}

fn list_payouts(world: &World) -> Vec<Amount> {
    let payouts = world.list_activities(VENDOR).into_iter().filter_map(|activity| match activity {
        Activity::ChannelPaidOut { payout, .. } => Some(payout),
        _ => None,
    });
    payouts.collect()
}

#[test]
fn history_shows_only_the_payouts_of_the_pinned_ledger() {
    for forged_cents in [0, 1, 1000 * DEPOSIT] {
        let mut world = World::new(&Setup::build_line(2));
        world.make_dishonest(PEER);
        world.restore_key(VENDOR);
        world.drop_packets();
        let outcome = Outcome { payouts: [Amount(forged_cents); 2], ..Outcome::default() };
        world.deliver_forged_outcome(ENDS, outcome);
        assert!(matches!(world.get_channel(VENDOR, PEER).phase, ChannelPhase::Closed { .. }));
        for step in [World::reboot, World::sync_ledger] {
            step(&mut world, VENDOR);
            assert_eq!(list_payouts(&world), [], "the forged payout is {forged_cents}");
        }
        world.close_channel(VENDOR, PEER, true);
        (0..3).for_each(|_| world.pass_sync_interval());
        assert_eq!(list_payouts(&world), [Amount(DEPOSIT)]);
    }
}

#[test]
fn payout_that_a_peer_has_reported_enters_the_history_with_the_ledger_key() {
    let mut world = World::new(&Setup::build_line(2));
    // A peer reports only an outcome with a pending lock.
    world.reserve(&ENDS, 20);
    world.deliver_all();
    world.close_channel(PEER, VENDOR, true);
    (0..2).for_each(|_| world.sync_with_honest_nodes());
    world.drop_packets();
    let expected = list_payouts(&world);
    assert_eq!(expected, [Amount(DEPOSIT)]);
    world.restore_key(VENDOR);
    world.deliver_all();
    assert!(matches!(world.get_channel(VENDOR, PEER).phase, ChannelPhase::Closed { .. }));
    assert_eq!(list_payouts(&world), []);
    world.sync_ledger(VENDOR);
    assert_eq!(list_payouts(&world), expected);
}
