//! Which reservations a voucher draws on while the beneficiary defers some of them (V3).

use meshpay_conformance::Status;

use crate::*;

#[test]
fn deferred_voucher_is_offered_on_the_reservations_of_another_last_hop() {
    for capacities in [&[100][..], &[6, 6]] {
        let channels = [[PAYER, RELAY_1], [PAYER, RELAY_2], [RELAY_1, PAYEE], [RELAY_2, PAYEE]];
        let mut world = World::new(&Setup::build_graph(&channels));
        world.reserve(&[PAYER, RELAY_2, PAYEE], 50);
        for capacity in capacities {
            world.reserve(&[PAYER, RELAY_1, PAYEE], *capacity);
        }
        world.deliver_all();
        world.reboot(PAYEE);
        world.deliver_matching(|packet| !packet.involves(RELAY_2));
        let payment = world.pay_by_voucher([PAYER, PAYEE], AMOUNT, None);
        world.deliver_matching(|packet| packet.involves(PAYER) && packet.involves(PAYEE));
        assert_eq!(world.get_status(payment), Some(Status::Saved));
        assert_eq!(world.assert_heals()[PAYEE], PAID[PAYEE]);
    }
}
