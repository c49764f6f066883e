//! What a wallet says it owns, where its records are of different ages.

use meshpay_conformance::{DAY, DEPOSIT, Kind, Status};
use meshpay_protocol::{Amount, Holdings, Message};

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

/// Resumes the payer of a saved payment with an open part, after a reboot or with a lost store.
fn restart_payer_with_open_part(restart: fn(&mut World, usize)) -> [Holdings; 2] {
    let mut world = split::create_half_settled();
    world.exchange(PAYER, RELAY_1);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    let earlier = world.compute_holdings(PAYER);
    restart(&mut world, PAYER);
    [RELAY_1, RELAY_2].into_iter().for_each(|relay| world.exchange(PAYER, relay));
    [earlier, world.compute_holdings(PAYER)]
}

#[test]
fn rebooted_payer_does_not_own_the_open_part_of_its_saved_payment() {
    let [earlier, later] = restart_payer_with_open_part(World::reboot);
    assert_eq!(
        (later.sum_channel_funds(), later.undecided),
        (earlier.sum_channel_funds(), Amount::ZERO)
    );
}

#[test]
fn wiped_payer_does_not_own_the_open_part_of_its_saved_payment() {
    let [earlier, later] = restart_payer_with_open_part(World::wipe);
    assert_eq!(later.sum_channel_funds(), earlier.sum_channel_funds());
}

#[test]
fn locks_of_a_lost_payment_without_a_receipt_are_undecided() {
    let (mut world, _) = split::create_committed_parts();
    let earlier = world.compute_holdings(PAYER);
    world.drop_packets();
    world.wipe(PAYER);
    [RELAY_1, RELAY_2].into_iter().for_each(|relay| world.exchange(PAYER, relay));
    world.sync_ledger(PAYER);
    let later = world.compute_holdings(PAYER);
    assert!(earlier.unsettled > Amount::ZERO);
    assert_eq!((later.undecided, later.unsettled), (earlier.unsettled, Amount::ZERO));
    assert_eq!(later.sum_owned(), None);
}

#[test]
fn wallet_states_no_total_between_a_peers_statement_and_its_next_ledger_sync() {
    let mut world = World::new(&Setup::build_line(2));
    world.sync_with_honest_nodes();
    // The pending funding lock makes node 0 answer a query with the ledger's statement (S9c).
    world.reserve(&[0, 1], AMOUNT);
    world.deliver_all();
    world.close_channel(0, 1, true);
    world.sync_ledger(0);
    world.advance_time(2 * DAY);
    world.sync_ledger(0);
    world.drop_packets();
    world.retransmit(0);
    world.deliver_one(0, Kind::CloseNotice);
    world.sync_through_gateway(1, |_| {});
    world.send_one_sync(1, false);
    world.sync_ledger(0);
    world.deliver_forged(1, 0, Message::ChannelQuery);
    world.deliver_matching(|packet| matches!(packet.get_message(), Message::ClosedChannel(_)));
    world.drop_packets();
    let holdings = world.compute_holdings(1);
    assert_eq!((holdings.sum_owned(), holdings.account), (None, Amount::ZERO));
    assert_eq!(holdings.later_payouts, Amount(DEPOSIT));
    let mut rebooted = world.clone();
    rebooted.reboot(1);
    rebooted.deliver_all();
    assert_eq!(rebooted.compute_holdings(1).later_payouts, Amount(DEPOSIT));
    world.open_without_answer(1, 0, Amount(1));
    assert_eq!(world.get_engine(0).iter_channels().count(), 2);
    assert_eq!(world.compute_owned_gain(1), 0);
    let mut in_contact = world.clone();
    in_contact.deliver_all();
    assert_eq!(in_contact.compute_owned_gain(1), 0);
    world.deliver_one(0, Kind::Handshake);
    assert_eq!((world.compute_holdings(1).sum_owned(), world.compute_owned_gain(1)), (None, 0));
    world.sync_ledger(1);
    world.deliver_all();
    assert_eq!(world.compute_holdings(1).sum_owned(), Some(Amount(DEPOSIT)));
    assert_eq!(world.compute_holdings(1).later_payouts, Amount::ZERO);
}
