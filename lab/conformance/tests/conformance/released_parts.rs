//! The release of a signed part aborts its set, so that no proof of that part exists (M1b).

use meshpay_conformance::{DAY, Forgery, Status};

use crate::filings::pass_intervals;
use crate::*;

const DIRECT: [NodeIndex; 2] = [PAYER, PAYEE];

fn create_ring() -> World {
    let channels = [[PAYER, RELAY_1], [RELAY_1, RELAY_2], [RELAY_2, PAYEE], DIRECT];
    World::new(&Setup::build_graph(&channels))
}

/// The next hop of `offerer` has forced the close of their idle channel, and `offerer` does not know it.
/// The window ends before that hop's next sync, so the payout lacks any release that it signs from now on.
fn create_closing_hop(offerer: NodeIndex) -> World {
    let (mut world, receiver) = (create_ring(), PATH[offerer + 1]);
    world.close_channel(receiver, offerer, true);
    world.sync_ledger(receiver);
    world.advance_time(20 * DAY);
    PATH.into_iter().filter(|it| *it != offerer).for_each(|node| world.sync_ledger(node));
    world.drop_packets();
    world
}

/// Offers a direct part and one along [`PATH`], and backs up `offerer` while its add is in flight.
fn offer_parts(world: &mut World, offerer: NodeIndex) {
    let is_on_closing_hop = |packet: &meshpay_conformance::Packet| {
        packet.involves(offerer) && packet.involves(PATH[offerer + 1])
    };
    world.start_part(PAYMENT, &DIRECT, 5);
    world.deliver_matching(|packet| !is_on_closing_hop(packet));
    world.start_part(PAYMENT, &PATH, 5);
    world.deliver_matching(|packet| !is_on_closing_hop(packet));
    world.back_up(offerer);
}

/// Completes the payment on the direct channel, and files its proof. `offerer` declares its add from the backup.
fn pay_and_restore(world: &mut World, offerer: NodeIndex) {
    // The second call fails unless the payer has aborted the first direct part.
    (0..2).for_each(|_| world.start_part(PAYMENT, &DIRECT, 5));
    world.deliver_matching(|packet| packet.involves(PAYER) && packet.involves(PAYEE));
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world.drop_packets();
    world.restore(offerer);
    world.sync_ledger(offerer);
    // A sync of the releasing node would submit its release.
    let [closer, peer] = if offerer == RELAY_2 { DIRECT } else { [PAYEE, PAYER] };
    world.close_channel(closer, peer, true);
    world.sync_ledger(closer);
    world.drop_packets();
    pass_intervals(world, 3, &PATH);
}

#[test]
fn filed_proof_does_not_pay_a_part_that_was_released_after_the_last_submission() {
    let cases = [PAYER, RELAY_1].into_iter().flat_map(|node| [(node, false), (node, true)]);
    for (offerer, is_rebooted) in cases {
        let mut world = create_closing_hop(offerer);
        world.start_payment(DIRECT, AMOUNT, None);
        offer_parts(&mut world, offerer);
        if is_rebooted {
            world.reboot(PATH[offerer + 1]);
        }
        world.deliver_all();
        pay_and_restore(&mut world, offerer);
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(
            PATH.map(|node| world.compute_gain(node)),
            [-10, 0, 0, 10],
            "offerer: {offerer}, is_rebooted: {is_rebooted}"
        );
    }
}

#[test]
fn filed_proof_does_not_pay_a_released_part_whose_report_an_earlier_relay_has_replaced() {
    let mut world = create_closing_hop(RELAY_2);
    world.start_payment(DIRECT, AMOUNT, None);
    offer_parts(&mut world, RELAY_2);
    world.deliver_matching(|packet| !packet.involves(PAYER));
    assert_eq!(count_locks(&world, RELAY_2, RELAY_1), 0);
    world.drop_packets();
    world.deliver_forged_list([RELAY_1, PAYER], Forgery::Concurrent, &[build_release(0)]);
    assert_eq!(world.get_causes(PAYMENT), [ReleaseCause::Unreachable]);
    pay_and_restore(&mut world, RELAY_2);
    assert_eq!([PAYER, RELAY_2, PAYEE].map(|node| world.compute_gain(node)), [-10, 0, 10]);
}

#[test]
fn filed_proof_does_not_pay_a_part_that_a_rebooted_payee_has_refused_for_its_invoice() {
    let mut world = create_closing_hop(RELAY_2);
    world.reboot(PAYEE);
    world.deliver_matching(|packet| !packet.involves(RELAY_2));
    // The invoice cannot use the channel that has not resumed (S10).
    let invoice_id = world.create_invoice(PAYEE, AMOUNT);
    world.start_payment(DIRECT, AMOUNT, Some(invoice_id));
    offer_parts(&mut world, RELAY_2);
    world.deliver_all();
    assert_eq!(world.get_causes(PAYMENT)[0], ReleaseCause::UnknownPeer);
    pay_and_restore(&mut world, RELAY_2);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(PATH.map(|node| world.compute_gain(node)), [-10, 0, 0, 10]);
}

#[test]
fn other_part_of_an_aborted_set_is_reported_after_its_refund() {
    let mut world = create_ring();
    world.start_payment(DIRECT, AMOUNT, None);
    world.start_part(PAYMENT, &DIRECT, 5);
    world.deliver_all();
    world.start_part(PAYMENT, &[PAYER, RELAY_1, PAYEE], 5);
    world.exchange(PAYER, RELAY_1);
    assert_eq!(world.get_causes(PAYMENT), [ReleaseCause::UnknownPeer]);
    assert_eq!(count_locks(&world, PAYER, PAYEE), 1);
    world.deliver_all();
    assert_eq!(world.get_causes(PAYMENT), [ReleaseCause::UnknownPeer, ReleaseCause::Aborted]);
    assert_eq!(count_locks(&world, PAYER, PAYEE), 0);
}

#[test]
fn part_that_was_never_signed_is_replaced_within_its_set() {
    let mut world = create_ring();
    world.start_payment(DIRECT, AMOUNT, None);
    world.start_part(PAYMENT, &DIRECT, 5);
    world.start_part(PAYMENT, &[PAYER, RELAY_2, PAYEE], 5);
    assert_eq!(world.get_causes(PAYMENT), [ReleaseCause::UnknownPeer]);
    world.start_part(PAYMENT, &DIRECT, 5);
    world.deliver_all();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
}
