//! A payee that has lost the record of a settled lock gets its receipt back (M4, V15).

use meshpay_conformance::{DAY, Packet, Status};
use meshpay_protocol::{LockSalt, Message, PartLabel};

use crate::filings::pass_intervals;
use crate::split::{
    PAYMENT_ID, create_committed_parts, create_half_settled, drop_first_part_and_wipe, get_part_id,
};
use crate::*;

/// Both parts are settled, and the payee has lost the first. Returns the payer's answer to the query.
fn create_lost_part() -> (World, Packet) {
    let mut world = create_half_settled();
    drop_first_part_and_wipe(&mut world);
    world.run_until_stable(|packet| packet.get_kind() != Kind::ReturnedReceipt).unwrap();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
    world.retransmit(PAYEE);
    world.deliver_one(PAYEE, Kind::ReceiptQuery);
    let answer = world.take_packet(PAYER, Kind::ReturnedReceipt);
    assert_eq!(world.count_sales(PAYMENT), 0);
    (world, answer)
}

#[test]
fn split_payment_is_shown_after_a_disk_loss_between_its_parts() {
    let mut world = create_half_settled();
    drop_first_part_and_wipe(&mut world);
    assert_eq!(world.assert_heals(), PAID);
    world.deliver_all();
    assert_eq!(world.count_sales(PAYMENT), 1, "the payee shows the sale");
}

#[test]
fn query_survives_reboots_of_both_ends_and_ends_with_its_answer() {
    let (mut world, _) = create_lost_part();
    [PAYER, PAYEE].into_iter().for_each(|node| world.reboot(node));
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.count_sales(PAYMENT), 1);
    world.reboot(PAYEE);
    world.retransmit(PAYEE);
    assert!(world.get_packets().iter().all(Packet::is_channel_message));
}

#[test]
fn returned_parts_count_only_after_their_last_hops_have_resumed() {
    let (mut world, answer) = create_lost_part();
    world.wipe(PAYEE);
    for (relay, sale_count) in [(RELAY_1, 0), (RELAY_2, 1)] {
        world.exchange(relay, PAYEE);
        world.deliver(&answer);
        assert_eq!(world.count_sales(PAYMENT), sale_count);
    }
}

#[test]
fn receipt_of_one_part_shows_no_sale_if_it_is_repeated_or_relabeled() {
    let (mut world, answer) = create_lost_part();
    let Message::ReturnedParts(parts) = answer.get_message() else { panic!("{answer:?}") };
    let first_relay = world.get_identity(RELAY_1).address();
    let [(_, lost_label), (receipt, label)] = [true, false].map(|is_lost| {
        parts.iter().find(|(_, it)| (it.last_hop == first_relay) == is_lost).unwrap()
    });
    let amount = meshpay_protocol::Amount(AMOUNT);
    for labels in [
        vec![*label; 3],
        vec![PartLabel { amount, ..*label }],
        vec![PartLabel { amount, salt: LockSalt::NONE, ..*label }],
        vec![*label, *lost_label],
    ] {
        let forged = labels.into_iter().map(|label| (receipt.clone(), label)).collect();
        world.deliver_forged(PAYER, PAYEE, Message::ReturnedParts(forged));
    }
    assert_eq!(world.count_sales(PAYMENT), 0);
    world.deliver(&answer);
    assert_eq!(world.count_sales(PAYMENT), 1);
}

#[test]
fn payer_that_aborts_a_part_between_two_disk_losses_gets_no_sale_for_its_receipt() {
    let (_, answer) = create_lost_part();
    let Message::ReturnedParts(parts) = answer.get_message() else { panic!("{answer:?}") };
    let mut world = create_half_settled();
    let attempt = get_part_id(&world, RELAY_2);
    drop_first_part_and_wipe(&mut world);
    world.run_until_stable(Packet::is_channel_message).unwrap();
    world.deliver_forged(PAYER, PAYEE, Message::Abort { payment_id: PAYMENT_ID, attempt });
    world.run_until_stable(Packet::is_channel_message).unwrap();
    world.wipe(PAYEE);
    world.run_until_stable(Packet::is_channel_message).unwrap();
    // The payer has only the signature of the first part, which also meets the condition of the second.
    let first_relay = world.get_identity(RELAY_1).address();
    let (receipt, _) = parts.iter().find(|(_, label)| label.last_hop == first_relay).unwrap();
    let forged = parts.iter().map(|(_, label)| (receipt.clone(), *label)).collect();
    world.deliver_forged(PAYER, PAYEE, Message::ReturnedParts(forged));
    world.deliver_forged(PAYER, PAYEE, Message::ReturnedReceipt(receipt.clone()));
    assert_eq!((world.compute_gain(PAYEE), world.count_sales(PAYMENT)), (4, 0));
}

#[test]
fn split_payment_is_shown_although_the_ledger_paid_the_lost_part_by_another_signature() {
    let (mut world, secrets) = create_committed_parts();
    world.close_channel(PAYER, RELAY_1, false);
    world.close_channel(RELAY_2, PAYEE, false);
    [PAYER, RELAY_1, PAYER, RELAY_2, PAYEE].into_iter().for_each(|node| world.sync_ledger(node));
    world.drop_packets();
    world.deliver(&secrets);
    world.sync_ledger(PAYEE);
    world.exchange(RELAY_1, PAYEE);
    world.sync_ledger(RELAY_1);
    world.reboot(RELAY_1);
    world.exchange(RELAY_1, PAYEE);
    world.wipe(PAYEE);
    for _ in 0..3 {
        world.sync_with_honest_nodes();
        world.run_until_stable(|_| true).unwrap();
    }
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
    assert_eq!(world.count_sales(PAYMENT), 1, "the payee shows the sale");
}

/// With one close, the payer files the other part's signature after 30 days (M3c).
#[test]
fn split_payment_is_shown_although_the_payers_filing_paid_the_lost_part() {
    let (mut world, secrets) = create_committed_parts();
    world.close_channel(PAYER, RELAY_1, false);
    [PAYER, RELAY_1, PAYER].into_iter().for_each(|node| world.sync_ledger(node));
    world.drop_packets();
    world.deliver(&secrets);
    world.deliver_matching(|packet| packet.involves(RELAY_2) && packet.receiver != PAYEE);
    world.drop_packets();
    pass_intervals(&mut world, 1, &PATH);
    world.advance_time(2 * DAY);
    [PAYER, PAYER, RELAY_1].into_iter().for_each(|node| world.sync_ledger(node));
    for _ in 0..2 {
        world.exchange(RELAY_1, PAYEE);
        world.reboot(RELAY_1);
    }
    world.wipe(PAYEE);
    for _ in 0..3 {
        world.sync_with_honest_nodes();
        world.run_until_stable(|_| true).unwrap();
    }
    assert_eq!(PATH.map(|node| world.compute_gain(node)), PAID);
    assert_eq!(world.count_sales(PAYMENT), 1, "the payee shows the sale");
}

/// The last relay passes the part's signature on, and the first relay's incoming lock is paid already.
#[test]
fn split_payment_is_shown_although_the_signature_of_its_lost_part_stops_at_an_earlier_relay() {
    let channels = [[PAYER, RELAY_1], [RELAY_1, RELAY_2], [RELAY_2, PAYEE], [PAYER, PAYEE]];
    let mut world = World::new(&Setup::build_graph(&channels));
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    world.start_part(PAYMENT, &PATH, 4);
    world.start_part(PAYMENT, &[PAYER, PAYEE], 6);
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    let secrets = world.take_packet(PAYER, Kind::Secret);
    world.close_channel(PAYER, RELAY_1, false);
    world.close_channel(PAYER, PAYEE, false);
    [PAYER, RELAY_1, PAYER, PAYEE].into_iter().for_each(|node| world.sync_ledger(node));
    world.drop_packets();
    world.deliver(&secrets);
    [PAYEE, RELAY_1].into_iter().for_each(|node| world.sync_ledger(node));
    world.exchange(RELAY_2, PAYEE);
    // The fence of each boot is a list in which a relay can drop the settled lock.
    for _ in 0..2 {
        [RELAY_1, RELAY_2].into_iter().for_each(|node| world.reboot(node));
        world.exchange(RELAY_1, RELAY_2);
        world.exchange(RELAY_2, PAYEE);
    }
    let (state, side) = world.get_state(RELAY_2, PAYEE);
    assert!(state.sides[side].locks.is_empty());
    world.wipe(PAYEE);
    world.drop_packets();
    for (has_filed, sale_count) in [(false, 0), (true, 1)] {
        for _ in 0..3 {
            let nodes = PATH.into_iter().filter(|node| has_filed || *node != RELAY_1);
            nodes.for_each(|node| world.sync_ledger(node));
            world.run_until_stable(|_| true).unwrap();
        }
        assert_eq!(world.count_sales(PAYMENT), sale_count);
    }
    assert_eq!(world.assert_heals(), PAID);
    pass_intervals(&mut world, 5, &PATH);
    world.reboot(RELAY_1);
    world.exchange(RELAY_1, RELAY_2);
    let (state, side) = world.get_state(RELAY_1, RELAY_2);
    assert!(state.sides[side].locks.is_empty(), "the relay drops the lock after its claim expiry");
}

#[test]
fn open_lock_is_settled_although_its_receipt_has_returned_before_the_resume() {
    let mut world = create_line();
    let invoice = world.create_invoice(PAYEE, AMOUNT);
    world.pay_invoice(&PATH, AMOUNT, Some(invoice));
    world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
    world.deliver_one(PAYER, Kind::Secret);
    // The payee's filed proof pays the middle hop, and the last hop stays open.
    world.close_channel(RELAY_1, RELAY_2, false);
    (0..2).for_each(|_| world.pass_sync_interval());
    world.sync_ledger(RELAY_1);
    world.exchange(PAYER, RELAY_1);
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world.drop_packets();
    world.wipe(PAYEE);
    let replacement = world.replace_invoice(PAYEE, invoice, AMOUNT);
    world.pay_invoice(&PATH, AMOUNT, Some(replacement));
    world.deliver_one(PAYER, Kind::ReturnedReceipt);
    world.deliver_all();
    assert_eq!(world.compute_gain(PAYEE), AMOUNT as i64);
    assert_eq!(world.assert_heals(), PAID);
}
