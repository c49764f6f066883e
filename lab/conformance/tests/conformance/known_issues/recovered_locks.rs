//! Locks that a rebooted payee keeps, since an earlier boot may have settled them.

use meshpay_conformance::{HOLD_DURATION, Status, TIMEOUT};

use crate::*;

#[test]
#[should_panic(expected = "the expired lock is open after the exchanges of promise 2")]
fn rebooted_payee_releases_a_lock_that_first_arrives_after_its_deadline() {
    let [control, actual] = [false, true].map(|has_rebooted| {
        let mut world = create_started();
        world.deliver_matching(|packet| !packet.involves(PAYEE));
        world.advance_time(2 * TIMEOUT);
        world.drop_packets();
        assert_eq!(world.get_status(PAYMENT), Some(Status::Failed));
        if has_rebooted {
            world.reboot(PAYEE);
        }
        world.run_until_stable(|it| it.involves(PAYER) && it.involves(PAYEE)).unwrap();
        PATH.windows(2).rev().for_each(|hop| world.exchange(hop[0], hop[1]));
        count_locks(&world, PAYER, RELAY_1)
    });
    assert_eq!(control, 0);
    assert_eq!(actual, 0, "the expired lock is open after the exchanges of promise 2");
}

#[test]
#[should_panic(expected = "the route is frozen after the grace period")]
fn rebooted_payee_releases_the_lock_of_a_payer_that_has_vanished() {
    let [control, actual] = [false, true].map(|has_rebooted| {
        let mut world = create_locked();
        world.drop_packets();
        if has_rebooted {
            world.reboot(PAYEE);
        }
        for _ in 0..2 {
            world.advance_time(HOLD_DURATION);
            world.run_until_stable(|packet| !packet.involves(PAYER)).unwrap();
        }
        count_locks(&world, RELAY_1, RELAY_2)
    });
    assert_eq!(control, 0);
    assert_eq!(actual, 0, "the route is frozen after the grace period");
}
