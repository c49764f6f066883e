//! A commit that reaches its payee within the margin of its claim expiry (L5, V14).

use meshpay_conformance::{DAY, Status};
use meshpay_protocol::{InvoiceStatus, Message};

use crate::funding::{BENEFICIARY, FUNDER, FUNDING_PATH, RELAY, create_open, is_direct};
use crate::split::{PAYMENT_ID, create_committed_parts, get_part_id};
use crate::voucher::commit_voucher;
use crate::*;

/// Boots the payee of the committed `world`, and delivers the secrets after 66 days with only ledger syncs.
fn deliver_secrets_late(world: &mut World, boot: fn(&mut World, NodeIndex)) {
    boot(world, PAYEE);
    for _ in 0..3 {
        world.advance_time(22 * DAY);
        world.sync_with_honest_nodes();
    }
    world.drop_packets();
    world.run_until_stable(|_| true).unwrap();
}

#[test]
fn payment_is_saved_when_its_payee_returns_within_the_off_ledger_margin() {
    let boots: [fn(&mut World, NodeIndex); 3] = [|_, _| (), World::reboot, World::wipe];
    for (first_boot, second_boot) in boots[1..].iter().flat_map(|it| boots.map(|next| (*it, next)))
    {
        for mut world in [create_committed(), create_committed_parts().0] {
            deliver_secrets_late(&mut world, first_boot);
            second_boot(&mut world, PAYEE);
            for _ in 0..3 {
                world.run_until_stable(|_| true).unwrap();
                world.sync_with_honest_nodes();
            }
            assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
            assert_eq!(world.assert_heals(), PAID);
        }
    }
}

#[test]
fn late_proofs_that_miss_the_claim_expiry_reach_nobody() {
    for mut world in [create_committed(), create_committed_parts().0] {
        deliver_secrets_late(&mut world, World::reboot);
        world.delay_sync(PAYEE);
        world.run_until_stable(|_| true).unwrap();
        [RELAY_1, RELAY_2, PAYER].into_iter().for_each(|node| world.sync_ledger(node));
        world.advance_time(25 * DAY);
        world.deliver_sync(0);
        assert_eq!(world.assert_heals(), REFUNDED);
    }
}

#[test]
fn abort_that_races_with_late_proofs_refunds_all_parts_or_none() {
    for (is_release_first, expected) in [(true, REFUNDED), (false, PAID)] {
        let (mut world, _) = create_committed_parts();
        let attempt = get_part_id(&world, RELAY_2);
        deliver_secrets_late(&mut world, World::reboot);
        world.delay_sync(PAYEE);
        world.deliver_forged(PAYER, PAYEE, Message::Abort { payment_id: PAYMENT_ID, attempt });
        if is_release_first {
            world.sync_ledger(PAYEE);
        }
        world.deliver_sync(0);
        assert_eq!(world.assert_heals()[PAYEE], expected[PAYEE]);
    }
}

#[test]
fn invoice_stays_undecided_while_late_proofs_can_overtake_an_abort() {
    let mut world = create_line();
    let invoice = world.create_invoice(PAYEE, AMOUNT);
    world.pay_invoice(&PATH, AMOUNT, Some(invoice));
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    let hash = world.get_channel(PAYER, RELAY_1).locks[0].hash;
    deliver_secrets_late(&mut world, World::reboot);
    world.delay_sync(PAYEE);
    world.deliver_forged(
        PAYER,
        PAYEE,
        Message::Abort { payment_id: PAYMENT_ID, attempt: hash.into() },
    );
    assert_eq!(world.get_invoice_status(PAYEE, invoice), Some(InvoiceStatus::Checking));
    world.deliver_sync(0);
    assert_eq!(world.assert_heals()[PAYEE], PAID[PAYEE]);
}

#[test]
fn voucher_on_two_reservations_is_paid_only_before_the_first_claim_expiry() {
    // The claim expiries are on days 90 and 100, and the commit arrives on day 78.
    for (day_count, expected) in [(5, (Some(Status::Saved), 13)), (15, (Some(Status::Failed), 0))] {
        let mut world = create_open(3);
        world.set_clock_offset(FUNDER, 10 * DAY.as_secs() as i64);
        world.reserve(&FUNDING_PATH, 5);
        world.set_clock_offset(FUNDER, 0);
        world.deliver_all();
        commit_voucher(&mut world, 13, None);
        world.reboot(BENEFICIARY);
        for _ in 0..3 {
            world.advance_time(26 * DAY);
            [RELAY, BENEFICIARY].into_iter().for_each(|node| world.sync_ledger(node));
            world.run_until_stable(|packet| !packet.involves(FUNDER)).unwrap();
        }
        world.run_until_stable(is_direct).unwrap();
        world.advance_time(day_count * DAY);
        for _ in 0..3 {
            world.sync_with_honest_nodes();
            world.run_until_stable(|_| true).unwrap();
            world.advance_time(10 * DAY);
        }
        assert_eq!((world.get_status(PAYMENT), world.compute_gain(BENEFICIARY)), expected);
    }
}

#[test]
fn late_secrets_are_taken_after_a_reboot_without_the_payer() {
    for mut world in [create_committed(), create_committed_parts().0] {
        deliver_secrets_late(&mut world, World::reboot);
        for _ in 0..2 {
            world.reboot(PAYEE);
        }
        assert_paid_without_payer(&mut world);
    }
}

#[test]
fn late_secrets_are_kept_until_the_channel_of_every_part_is_closed() {
    let (mut world, secrets) = create_committed_parts();
    world.reboot(PAYEE);
    world.run_until_stable(|packet| !packet.involves(PAYER)).unwrap();
    for _ in 0..3 {
        world.advance_time(22 * DAY);
        [PAYEE, RELAY_1].repeat(4).into_iter().for_each(|node| world.sync_ledger(node));
    }
    world.deliver(&secrets);
    assert_paid_without_payer(&mut world);
}

/// Lets the claim expiry pass with only ledger syncs.
fn assert_paid_without_payer(world: &mut World) {
    for _ in 0..15 {
        world.sync_with_honest_nodes();
        world.advance_time(2 * DAY);
    }
    world.drop_packets();
    assert_eq!(world.assert_heals(), PAID);
}

#[test]
fn retry_is_paid_after_late_proofs_have_missed_the_claim_expiry() {
    for (failure_count, is_commit_lost) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut world = create_line();
        world.pay_in_series(&PATH, failure_count);
        world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
        deliver_secrets_late(&mut world, World::reboot);
        world.advance_time(25 * DAY);
        if is_commit_lost {
            world.back_up(PAYEE);
            world.sync_ledger(PAYEE);
            world.restore_store(PAYEE);
        }
        for _ in 0..3 {
            world.sync_with_honest_nodes();
            world.run_until_stable(|_| true).unwrap();
        }
        assert_eq!(world.get_status(PAYMENT), Some(Status::Failed));
        world.open_channel([PAYER, PAYEE]);
        world.run_until_stable(|_| true).unwrap();
        world.pay_in_series(&[PAYER, PAYEE], failure_count + 1);
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(world.get_status(PAYMENT + 1), Some(Status::Saved));
    }
}
