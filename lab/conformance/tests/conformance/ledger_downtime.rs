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
                world.visit_with_honest_nodes();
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
        nodes.into_iter().for_each(|node| world.visit_ledger(node));
        world.drop_packets();
    }
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert_eq!(world.compute_gain(PAYEE), PAID[PAYEE]);
}
