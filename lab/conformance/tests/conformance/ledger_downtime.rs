//! Payments that are committed when the ledger goes down for longer than their claim period (L2).

use meshpay_conformance::{DAY, Status};

use crate::funding::{BENEFICIARY, create_open};
use crate::split::create_committed_parts;
use crate::voucher::commit_voucher;
use crate::*;

#[test]
fn committed_payment_is_decided_after_a_downtime_beyond_its_claim_expiry() {
    let mut with_voucher = create_open(3);
    commit_voucher(&mut with_voucher, 4, None);
    let cases = [
        (create_committed(), PAYEE, PAID[PAYEE]),
        (create_settling(), PAYEE, PAID[PAYEE]),
        (create_committed_parts().0, PAYEE, PAID[PAYEE]),
        (with_voucher, BENEFICIARY, 4),
    ];
    for (start, payee, expected_gain) in cases {
        for day_count in [95, 110] {
            let mut world = start.clone();
            world.drop_packets();
            world.reboot(payee);
            world.advance_time(day_count * DAY);
            world.resume_ledger();
            for _ in 0..4 {
                world.sync_with_honest_nodes();
                world.run_until_stable(|_| true).unwrap();
            }
            assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
            assert_eq!(world.compute_gain(payee), expected_gain);
        }
    }
}

#[test]
fn wiped_payee_is_paid_whole_although_a_downtime_precedes_its_relays_close() {
    let mut world = crate::split::create_half_settled();
    world.exchange(PAYER, RELAY_1);
    world.wipe(PAYEE);
    let nodes = [PAYEE, RELAY_2, PAYER, RELAY_1];
    crate::filings::pass_intervals(&mut world, 1, &nodes);
    world.advance_time(40 * DAY);
    world.resume_ledger();
    for _ in 0..4 {
        world.advance_time(29 * DAY);
        nodes.into_iter().for_each(|node| world.sync_ledger(node));
        world.drop_packets();
    }
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert_eq!(world.compute_gain(PAYEE), PAID[PAYEE]);
}

/// The payee vanishes before it gets the secret, and the ledger is down for `downtime_day_count` days
/// from day 30. Asserts that the ledger holds a pending lock on day 89, and none on day 92.
fn assert_refund_after_claim_period(downtime_day_count: u32) {
    let mut world = create_committed();
    world.drop_packets();
    for day in 1..=92 {
        world.advance_time(DAY);
        if (30..30 + downtime_day_count).contains(&day) {
            continue;
        }
        if downtime_day_count > 0 && day == 30 + downtime_day_count {
            world.resume_ledger();
        }
        [RELAY_2, RELAY_1, PAYER].into_iter().for_each(|node| world.sync_ledger(node));
        world.run_until_stable(|packet| !packet.involves(PAYEE)).unwrap();
        if day == 89 {
            assert_ne!(world.get_ledger().audit().in_pending_locks.0, 0);
        }
    }
    assert_eq!(
        world.get_ledger().audit().in_pending_locks.0,
        0,
        "a lock is pending 92 days after its deadline"
    );
}

#[test]
fn lock_toward_an_absent_payee_ends_after_90_days() {
    assert_refund_after_claim_period(0);
}

#[test]
#[should_panic(expected = "a lock is pending 92 days after its deadline")]
fn lock_toward_an_absent_payee_ends_after_90_days_although_the_ledger_was_down() {
    assert_refund_after_claim_period(10);
}
