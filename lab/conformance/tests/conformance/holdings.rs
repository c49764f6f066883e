//! What a wallet says it owns, where its records are of different ages.

use meshpay_conformance::Status;

use crate::*;

#[test]
fn unsigned_reservation_changes_nothing_at_a_relay_or_after_a_boot() {
    let mut world = create_line();
    world.reserve(&PATH, 100);
    world.deliver_all();
    for cents in [30, 80] {
        world.reserve(&PATH[1..], cents);
        assert_eq!(world.compute_owned_gain(RELAY_1), 0);
    }
    world.reboot(RELAY_1);
    assert_eq!(world.compute_owned_gain(RELAY_1), 0);
}

#[test]
fn saved_part_is_spent_although_its_lock_holds_the_whole_amount() {
    let mut world = split::create_pending();
    world.start_part(PAYMENT, &[PAYER, RELAY_1, PAYEE], AMOUNT - 1);
    world.start_part(PAYMENT, &[PAYER, RELAY_2, PAYEE], 1);
    world.deliver_channel_messages();
    world.deliver_matching(|packet| packet.sender != RELAY_1 || packet.receiver != PAYER);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    assert_eq!(world.compute_holdings(PAYER).locked.0, AMOUNT);
    assert_eq!(world.compute_owned_gain(PAYER), PAID[PAYER]);
}

#[test]
fn closed_channel_of_an_old_list_is_no_balance_beside_its_successor() {
    let mut world = World::new(&Setup::build_line(2));
    world.back_up(0);
    world.reopen_channel([0, 1]);
    let expected = world.compute_holdings(0).balance;
    world.restore_channel_list(0);
    world.deliver_all();
    assert_eq!(world.get_engine(0).iter_channels().count(), 2);
    assert_eq!(world.compute_holdings(0).balance, expected);
}
