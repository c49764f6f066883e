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
