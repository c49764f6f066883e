//! A payee keeps a secret that it cannot take yet, and gets a lost one again (P6, P12, M3).

use meshpay_conformance::{DAY, HOLD_DURATION, Status};

use crate::split::{create_committed_parts, create_half_settled, drop_first_part_and_wipe};
use crate::*;

/// Lets every node but the payer exchange messages and sync with the ledger. Returns the payee's gain.
fn settle_without_payer(world: &mut World) -> i64 {
    for _ in 0..3 {
        world.run_until_stable(|packet| !packet.involves(PAYER)).unwrap();
        [PAYEE, RELAY_1, RELAY_2].into_iter().for_each(|node| world.sync_ledger(node));
    }
    world.compute_gain(PAYEE)
}

/// A whole and a split payment, each committed, with its secrets.
fn list_commits() -> [(World, meshpay_conformance::Packet); 2] {
    let mut world = create_committed();
    let secret = world.take_packet(PAYER, Kind::Secret);
    [(world, secret), create_committed_parts()]
}

#[test]
fn secret_on_a_refund_only_channel_is_kept_until_the_channel_freezes() {
    for (mut world, secret) in list_commits() {
        world.wipe(PAYEE);
        world.close_channel(PAYEE, RELAY_2, false);
        world.sync_ledger(PAYEE);
        world.deliver_channel_messages();
        world.deliver(&secret);
        assert_eq!(settle_without_payer(&mut world), AMOUNT as i64);
        assert_eq!(world.assert_heals(), PAID);
    }
}

#[test]
fn secret_that_arrives_before_the_resume_survives_a_reboot() {
    for boot in [World::reboot, World::wipe] {
        for (mut world, secret) in list_commits() {
            boot(&mut world, PAYEE);
            world.deliver(&secret);
            world.reboot(PAYEE);
            assert_eq!(settle_without_payer(&mut world), AMOUNT as i64);
            assert_eq!(world.assert_heals(), PAID);
        }
    }
}

#[test]
fn lock_whose_secret_waits_for_a_consent_does_not_time_out() {
    for (mut world, secret) in list_commits() {
        world.close_channel(RELAY_2, PAYEE, false);
        world.sync_ledger(RELAY_2);
        world.send_one_sync(PAYEE, true);
        world.deliver(&secret);
        world.advance_time(2 * HOLD_DURATION);
        assert_eq!(settle_without_payer(&mut world), AMOUNT as i64);
        assert_eq!(world.assert_heals(), PAID);
    }
}

#[test]
fn part_of_a_saved_payment_is_settled_within_the_margin_of_its_claim_expiry() {
    let mut world = create_half_settled();
    drop_first_part_and_wipe(&mut world);
    for _ in 0..3 {
        world.advance_time(21 * DAY);
        world.sync_with_honest_nodes();
    }
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn payer_that_a_filed_proof_has_saved_returns_the_secret_to_a_wiped_payee() {
    let mut world = create_settling();
    world.close_channel(RELAY_1, RELAY_2, false);
    (0..2).for_each(|_| world.pass_sync_interval());
    world.sync_ledger(RELAY_1);
    world.exchange(PAYER, RELAY_1);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world.drop_packets();
    world.reboot(PAYER);
    world.wipe(PAYEE);
    world.deliver_all();
    assert_eq!(world.compute_gain(PAYEE), AMOUNT as i64);
    assert_eq!(world.assert_heals(), PAID);
}
