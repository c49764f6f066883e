//! What a node concludes from its store, and when it says that it cannot know (S10).

use meshpay_conformance::{Status, TIMEOUT};
use meshpay_protocol::HistoryState::{Complete, Lost, Unverified};
use meshpay_protocol::limits::INCOMPLETE_SET_TIMEOUT;
use meshpay_protocol::{Activity, HistoryScope, IdUse, PaymentStatus};

use crate::*;

/// Payer and payee were backed up before a payment, of which no channel shows anything now.
fn create_forgotten_payment() -> World {
    let mut world = create_line();
    world.back_up(PAYER);
    world.back_up(PAYEE);
    for path in [&PATH[..], &[RELAY_2, PAYEE], &[PAYER, RELAY_1]] {
        world.pay(path, AMOUNT);
        world.deliver_all();
    }
    world
}

#[test]
fn resume_shows_whether_history_is_lost_and_the_node_remembers_it() {
    let mut world = create_forgotten_payment();
    let mut states = Vec::new();
    for boot in [World::reboot, World::restore, World::reboot] {
        boot(&mut world, PAYER);
        states.push(world.get_engine(PAYER).get_history_state());
        world.deliver_all();
        states.push(world.get_engine(PAYER).get_history_state());
    }
    assert_eq!(states, [Unverified, Complete, Unverified, Lost, Lost, Lost]);
}

#[test]
fn ledger_record_of_a_closed_channel_shows_lost_history() {
    let mut world = create_forgotten_payment();
    world.close_channel(PAYER, RELAY_1, false);
    world.deliver_all();
    world.sync_with_honest_nodes();
    // A store without an open channel may predate one, so only the ledger can confirm it.
    for (boot, expected) in
        [(World::reboot as fn(&mut World, _), Complete), (World::restore_store, Lost)]
    {
        boot(&mut world, PAYER);
        assert_eq!(world.get_engine(PAYER).get_history_state(), Unverified);
        world.sync_ledger(PAYER);
        assert_eq!(world.get_engine(PAYER).get_history_state(), expected);
    }
}

#[test]
fn payment_that_both_have_forgotten_is_neither_failed_nor_paid_again() {
    for id_use in [IdUse::Repeat, IdUse::Unspecified] {
        for lose_disk in [World::restore, World::wipe] {
            let mut world = create_forgotten_payment();
            lose_disk(&mut world, PAYER);
            lose_disk(&mut world, PAYEE);
            world.request_payment_as(PAYMENT, id_use);
            world.start_attempt(PAYMENT, &PATH);
            // Payer and payee hear from each other before they hear from any channel peer.
            world.deliver_matching(|packet| !packet.is_channel_message());
            world.run_until_stable(|_| true).unwrap();
            assert_eq!(world.get_status(PAYMENT), Some(Status::Unknown));
            assert_eq!(world.compute_gain(PAYEE), 2 * AMOUNT as i64);
            let is_unknown = |it: &Activity| matches!(it, Activity::Sent(it) if it.status == PaymentStatus::Unknown);
            assert!(!world.list_activities(PAYER).iter().any(is_unknown));
        }
    }
}

#[test]
fn timeout_of_an_id_that_may_have_been_used_is_settled_by_the_payee() {
    for (is_paid, expected) in [(true, Status::Saved), (false, Status::Failed)] {
        let mut world = create_forgotten_payment();
        let payment = if is_paid { PAYMENT } else { world.start_payment([PAYER, PAYEE], 1, None) };
        world.restore(PAYER);
        world.deliver_all();
        world.request_payment_as(payment, IdUse::Unspecified);
        world.advance_time(TIMEOUT);
        assert_eq!(world.get_status(payment), Some(Status::Recovering));
        world.deliver_all();
        assert_eq!(world.get_status(payment), Some(expected));
    }
}

#[test]
fn nodes_that_have_both_lost_history_still_make_new_payments() {
    let mut world = create_forgotten_payment();
    world.wipe(PAYER);
    world.wipe(PAYEE);
    world.deliver_all();
    let payment = world.pay(&PATH, AMOUNT);
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
}

#[test]
fn rebooted_payer_with_no_lock_fails_without_the_payee() {
    let mut world = create_line();
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    for _ in 0..2 {
        world.reboot(PAYER);
        assert_eq!(world.get_status(PAYMENT), Some(Status::Recovering));
    }
    world.deliver_channel_messages();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Failed));
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn restored_payer_with_no_lock_waits_for_the_payee_through_further_boots() {
    let mut world = create_line();
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    world.back_up(PAYER);
    world.start_attempt(PAYMENT, &PATH);
    world.deliver_all();
    world.pay(&[PAYER, RELAY_1], 5);
    world.deliver_all();
    for boot in [World::restore, World::reboot] {
        boot(&mut world, PAYER);
        world.deliver_channel_messages();
        assert_eq!(world.get_status(PAYMENT), Some(Status::Recovering));
    }
    assert_eq!(world.assert_heals(), [-17, 6, 1, 10]);
}

/// The payment is saved. Payer and first relay have a backup from when it was pending without a lock.
fn create_saved_after_backups() -> World {
    let mut world = create_line();
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    world.back_up(PAYER);
    world.back_up(RELAY_1);
    world.start_attempt(PAYMENT, &PATH);
    world.deliver_all();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world
}

#[test]
fn restored_payer_with_no_lock_waits_for_the_payee_if_its_peer_has_lost_its_disk() {
    for lose_disk in [World::wipe, World::restore] {
        let mut world = create_saved_after_backups();
        lose_disk(&mut world, RELAY_1);
        for boot in [World::restore, World::reboot] {
            boot(&mut world, PAYER);
            world.run_until_stable(|packet| !packet.involves(PAYEE)).unwrap();
            world.sync_ledger(PAYER);
            assert!(!world.was_shown(PAYMENT, Status::Failed), "the saved payment has failed");
        }
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    }
}

#[test]
fn restored_payer_with_no_lock_waits_for_the_payee_if_its_peer_closes_with_an_old_state() {
    let mut world = create_saved_after_backups();
    for [node, peer] in [[RELAY_1, PAYER], [PAYER, RELAY_1]] {
        world.restore(node);
        world.close_channel(node, peer, true);
    }
    for _ in 0..3 {
        world.drop_packets();
        [PAYER, RELAY_1].into_iter().for_each(|node| world.sync_ledger(node));
    }
    assert_eq!(world.get_engine(PAYER).get_history_state(), Complete);
    world.reboot(PAYER);
    world.sync_ledger(PAYER);
    assert!(!world.was_shown(PAYMENT, Status::Failed), "the saved payment has failed");
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
}

#[test]
fn restored_payer_with_no_lock_waits_for_the_payee_if_its_old_peer_answers_for_a_closed_channel() {
    let mut world = create_saved_after_backups();
    [RELAY_1, PAYER].into_iter().for_each(|node| world.restore(node));
    world.close_channel(PAYER, RELAY_1, true);
    for node in [PAYER, RELAY_1] {
        world.drop_packets();
        world.sync_ledger(node);
    }
    world.run_until_stable(|packet| !packet.involves(PAYEE)).unwrap();
    assert_eq!(world.get_engine(PAYER).get_history_state(), Complete);
    assert!(!world.was_shown(PAYMENT, Status::Failed), "the saved payment has failed");
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
}

#[test]
fn payment_with_no_lock_fails_by_the_payees_refusal_after_every_node_has_rebooted() {
    let mut world = create_line();
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    world.iter_nodes().for_each(|node| world.reboot(node));
    world.run_until_stable(|packet| !packet.involves(PAYEE)).unwrap();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Recovering));
    let other_payment = world.pay(&[PAYER, RELAY_1], 5);
    world.run_until_stable(|packet| !packet.involves(PAYEE)).unwrap();
    assert_eq!(world.get_status(other_payment), Some(Status::Saved));
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Failed));
    assert_eq!(world.assert_heals(), [-5, 5, 0, 0]);
}

#[test]
fn rebooted_payer_with_no_lock_fails_without_the_payee_beside_an_ended_channel() {
    let mut world = create_line();
    world.reopen_channel([PAYER, RELAY_1]);
    world.reboot(RELAY_1);
    world.deliver_all();
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    world.reboot(PAYER);
    world.deliver_channel_messages();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Failed));
}

/// A backup of the pending payment could not know that it has to ask about the new channel.
#[test]
fn payment_uses_no_channel_that_opened_after_its_start() {
    let mut world = create_line();
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    world.back_up(PAYER);
    world.open_channel([PAYER, PAYEE]);
    world.deliver_all();
    world.start_attempt(PAYMENT, &[PAYER, PAYEE]);
    assert_eq!(world.get_causes(PAYMENT), [ReleaseCause::UnknownPeer]);
    world.restore(PAYER);
    assert_eq!(world.assert_heals(), REFUNDED);
}

#[test]
fn copied_channel_list_denies_no_payment_on_a_channel_that_it_lacks() {
    let mut world = create_line();
    world.back_up(PAYER);
    world.open_channel([PAYER, PAYEE]);
    world.exchange(PAYER, PAYEE);
    let payment = world.pay(&[PAYER, PAYEE], AMOUNT);
    world.run_until_stable(|packet| !packet.involves(RELAY_1)).unwrap();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    world.drop_packets();
    for boot in [World::restore_files, World::reboot] {
        boot(&mut world, PAYER);
        world.exchange(PAYER, RELAY_1);
        assert_eq!(world.get_engine(PAYER).get_history_state(), Unverified);
    }
    world.request_payment_as(payment, IdUse::Unspecified);
    world.advance_time(TIMEOUT);
    assert_eq!(world.get_status(payment), Some(Status::Recovering));
    assert_eq!(world.assert_heals(), [-10, 0, 0, 10]);
}

#[test]
fn copied_channel_list_leaves_only_the_boots_before_each_restore_unverified() {
    let mut world = create_line();
    world.back_up(PAYER);
    world.restore_files(PAYER);
    world.deliver_all();
    for (boot, expected) in [
        (World::reboot as fn(&mut World, _), Status::Failed),
        (World::restore_files, Status::Recovering),
    ] {
        let mut world = world.clone();
        let payment = world.start_payment([PAYER, PAYEE], AMOUNT, None);
        world.back_up(PAYER);
        boot(&mut world, PAYER);
        world.exchange(PAYER, RELAY_1);
        assert_eq!(world.get_status(payment), Some(expected));
        world.sync_ledger(PAYER);
        assert_eq!(world.get_status(payment), Some(Status::Failed));
    }
}

/// The payee never holds the list with the lock, and learns of it from the ledger's outcome.
#[test]
fn lock_that_only_the_ledger_delivered_is_no_loss_of_history() {
    let mut world = create_line();
    world.back_up(PAYEE);
    let payment = world.pay(&[RELAY_2, PAYEE], AMOUNT);
    world.close_channel(RELAY_2, PAYEE, true);
    world.drop_packets();
    world.reboot(PAYEE);
    for _ in 0..4 {
        world.drop_packets();
        world.sync_with_honest_nodes();
    }
    for _ in 0..4 {
        world.sync_with_honest_nodes();
        world.retransmit(PAYEE);
        world.deliver_all();
    }
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    // The outcome holds the whole payment, so even a store from before it misses nothing.
    for boot in [World::reboot, World::restore_store] {
        boot(&mut world, PAYEE);
        world.sync_ledger(PAYEE);
        assert_eq!(world.get_engine(PAYEE).get_history_state(), Complete);
        let activities = world.list_activities(PAYEE).into_iter();
        assert_eq!(activities.filter(|it| matches!(it, Activity::Received { .. })).count(), 1);
    }
}

#[test]
fn old_store_shows_the_ledgers_balances_without_its_own_outdated_locks() {
    let mut world = create_line();
    let payment = world.pay(&PATH, AMOUNT);
    world.deliver_channel_messages();
    world.back_up(RELAY_1);
    assert_eq!(world.get_channel(RELAY_1, PAYER).locks.len(), 1);
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
    world.pay(&PATH, AMOUNT / 2);
    world.deliver_channel_messages();
    let newest = world.get_channel(PAYER, RELAY_1);
    world.close_channel(PAYER, RELAY_1, true);
    world.sync_ledger(PAYER);
    world.restore_store(RELAY_1);
    world.drop_packets();
    world.sync_ledger(RELAY_1);
    let view = world.get_channel(RELAY_1, PAYER);
    assert_eq!((view.own_balance, view.peer_balance), (newest.peer_balance, newest.own_balance));
    assert_eq!((view.locks.len(), view.funding.unattributed_amount), (0, newest.locks[0].amount));
}

#[test]
fn unmarked_repeat_on_an_old_disk_that_is_cut_off_waits_through_further_boots() {
    for lose_disk in [World::restore, World::wipe, World::restore_key] {
        let mut world = create_forgotten_payment();
        lose_disk(&mut world, PAYER);
        assert!(!world.is_not_found(PAYMENT));
        world.resend_payment(PAYMENT, AMOUNT);
        let mut rebooted = world.clone();
        world.advance_time(TIMEOUT);
        rebooted.deliver_channel_messages();
        rebooted.reboot(PAYER);
        rebooted.deliver_channel_messages();
        for mut world in [world, rebooted] {
            assert_eq!(world.get_status(PAYMENT), Some(Status::Recovering));
            world.assert_heals();
            assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
        }
    }
}

#[test]
fn complete_history_fails_an_unmarked_request_but_leaves_a_repeat_to_the_payee() {
    for (id_use, expected) in
        [(IdUse::Repeat, Status::Recovering), (IdUse::Unspecified, Status::Failed)]
    {
        let mut world = create_line();
        world.set_stalled(PAYER, true);
        world.start_payment([PAYER, PAYEE], AMOUNT, None);
        world.reboot(PAYER);
        world.request_payment_as(PAYMENT, id_use);
        world.advance_time(TIMEOUT);
        assert_eq!(world.get_status(PAYMENT), Some(Status::Recovering));
        world.deliver_channel_messages();
        assert_eq!(world.get_status(PAYMENT), Some(Status::Recovering));
        world.sync_ledger(PAYER);
        assert_eq!(world.get_status(PAYMENT), Some(expected));
    }
}

#[test]
fn close_shows_lost_history_although_the_payout_equals_the_stored_balance() {
    for has_peer_submitted in [false, true] {
        for boot in [World::restore, World::restore_store] {
            let mut world = create_line();
            world.back_up(PAYER);
            for path in [[PAYER, RELAY_1], [RELAY_1, PAYER]] {
                world.pay(&path, AMOUNT);
                world.deliver_all();
            }
            world.close_channel(PAYER, RELAY_1, true);
            world.sync_ledger(PAYER);
            if has_peer_submitted {
                world.sync_ledger(RELAY_1);
                world.sync_ledger(PAYER);
            }
            boot(&mut world, PAYER);
            assert_ne!(world.get_engine(PAYER).get_history_state(), Complete);
            world.sync_ledger(PAYER);
            assert_eq!(world.get_engine(PAYER).get_history_state(), Lost);
        }
    }
}

#[test]
fn losses_before_a_payment_do_not_make_it_unknown() {
    let mut world = create_forgotten_payment();
    world.reopen_channel([PAYER, RELAY_1]);
    for node in [PAYER, PAYEE] {
        world.wipe(node);
        world.deliver_all();
        world.sync_ledger(node);
    }
    let payment = world.pay(&PATH, AMOUNT);
    world.reboot(PAYER);
    world.run_until_stable(|_| true).unwrap();
    assert_eq!(world.get_status(payment), Some(Status::Failed));
}

#[test]
fn reservation_leaves_only_the_payments_to_its_beneficiary_in_doubt() {
    let mut world = create_line();
    world.reserve(&PATH, 100);
    world.deliver_all();
    world.reboot(PAYER);
    world.deliver_channel_messages();
    let states = [PAYEE, RELAY_2].map(|payee| {
        let scope = HistoryScope::Sent(Some(world.get_identity(payee).address()));
        world.get_engine(PAYER).confirm_unpaid(scope).err()
    });
    assert_eq!(states, [Some(Unverified), None]);
}

#[test]
fn lost_invoice_is_not_denied_although_the_channel_peer_lost_its_disk_too() {
    let mut world = create_line();
    world.back_up(RELAY_2);
    world.back_up(PAYEE);
    let (invoice, foreign_invoice) =
        (world.create_invoice(PAYEE, AMOUNT), world.create_invoice(PAYER, AMOUNT));
    world.pay_invoice(&PATH, AMOUNT, Some(invoice));
    world.deliver_all();
    let states = [World::restore, World::wipe].map(|lose_disk| {
        let mut world = world.clone();
        lose_disk(&mut world, RELAY_2);
        lose_disk(&mut world, PAYEE);
        world.deliver_all();
        [invoice, foreign_invoice].map(|id| world.get_engine(PAYEE).confirm_no_invoice(id).err())
    });
    assert_eq!(states, [[Some(Lost), None], [Some(Lost); 2]]);
}

/// Half of the payment is locked up to the payee and accepted.
fn create_incomplete_set() -> World {
    let mut world = create_line();
    world.start_payment([PAYER, PAYEE], AMOUNT, None);
    world.start_part(PAYMENT, &PATH, AMOUNT / 2);
    world.deliver_all();
    world
}

#[test]
fn close_of_the_last_channel_fails_the_payment_at_once_and_releases_its_parts() {
    for [closer, peer] in [[PAYER, RELAY_1], [RELAY_1, PAYER]] {
        let mut world = create_incomplete_set();
        world.close_channel(closer, peer, false);
        world.deliver_all();
        assert_eq!(world.get_status(PAYMENT), Some(Status::Failed));
        assert!(PATH.windows(2).all(|ends| count_locks(&world, ends[0], ends[1]) == 0));
    }
}

#[test]
fn attempt_in_flight_gets_two_seconds_after_the_close_of_the_last_channel() {
    for (delay_s, expected) in [(1, Status::Saved), (2, Status::Failed)] {
        let mut world = create_locked();
        world.close_channel(PAYER, RELAY_1, false);
        world.advance_time(std::time::Duration::from_secs(delay_s));
        world.deliver_all();
        assert_eq!(world.get_status(PAYMENT), Some(expected));
    }
}

#[test]
fn incomplete_set_is_released_before_the_deadline_and_the_payment_goes_on() {
    let mut world = create_incomplete_set();
    world.advance_time(INCOMPLETE_SET_TIMEOUT);
    world.deliver_all();
    assert!(PATH.windows(2).all(|ends| count_locks(&world, ends[0], ends[1]) == 0));
    world.start_attempt(PAYMENT, &PATH);
    world.deliver_all();
    assert_eq!(world.assert_heals(), PAID);
}

/// The payer's channel closes at the ledger, while the relay's next channel does not resume.
fn close_first_channel(world: &mut World) {
    world.reboot(RELAY_1);
    world.close_channel(PAYER, RELAY_1, true);
    for node in [PAYER, RELAY_1, PAYER, RELAY_1] {
        world.sync_ledger(node);
    }
}

#[test]
fn relay_does_not_count_a_forward_whose_incoming_lock_the_ledger_has_paid() {
    let mut world = create_line();
    world.reserve(&PATH, 100);
    world.deliver_all();
    world.pay_by_voucher([PAYER, PAYEE], AMOUNT, None);
    world.deliver_matching(|packet| !packet.is_channel_message());
    close_first_channel(&mut world);
    let channels = world.get_engine(RELAY_1).iter_channels();
    let offered: u64 = channels.map(|channel| channel.funding.outgoing_amount.0).sum();
    assert_eq!(offered - world.compute_holdings(RELAY_1).relayed.0, AMOUNT);

    let mut world = create_settling();
    world.close_channel(PAYEE, RELAY_2, true);
    for node in [PAYEE, RELAY_2, PAYEE] {
        world.sync_ledger(node);
    }
    close_first_channel(&mut world);
    let holdings = world.compute_holdings(RELAY_1);
    assert_eq!(holdings.locked.0 - holdings.unsettled.0, AMOUNT + 1);
}

#[test]
fn wiped_payer_denies_no_payment_although_its_only_peer_is_wiped_too() {
    let mut world = World::new(&Setup::build_line(3));
    let payment = world.pay(&[0, 1, 2], AMOUNT);
    world.deliver_all();
    world.wipe(0);
    world.wipe(1);
    world.deliver_all();
    world.resend_payment(payment, AMOUNT);
    world.advance_time(TIMEOUT);
    assert_eq!(world.get_status(payment), Some(Status::Recovering));
    world.deliver_all();
    assert_eq!(world.get_status(payment), Some(Status::Saved));
}

/// A limit of the promises: only the payer and the payee had a record of the payment.
#[test]
#[should_panic(expected = "the saved payment is unknown")]
fn repeat_is_saved_although_payer_and_payee_have_lost_their_disks() {
    let mut world = create_forgotten_payment();
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
    world.wipe(PAYER);
    world.wipe(PAYEE);
    world.request_payment_as(PAYMENT, IdUse::Repeat);
    world.run_until_stable(|_| true).unwrap();
    assert_ne!(world.get_status(PAYMENT), Some(Status::Unknown), "the saved payment is unknown");
    assert_eq!(world.get_status(PAYMENT), Some(Status::Saved));
}

#[test]
fn older_peer_exposes_an_image_that_lacks_a_channel_before_any_state_is_complete() {
    let mut world = create_line();
    world.back_up(PAYER);
    world.open_channel([PAYER, PAYEE]);
    world.deliver_all();
    world.restore(PAYER);
    while let Some(index) = world.get_packets().iter().position(|it| !it.involves(PAYEE)) {
        assert_ne!(world.get_engine(PAYER).get_history_state(), Complete);
        let packet = world.remove_packet(index);
        world.deliver(&packet);
    }
    assert_eq!(world.get_engine(PAYER).get_history_state(), Lost);
}

#[test]
fn private_channel_starts_only_a_payment_or_reservation_for_its_peer() {
    let setup = meshpay_conformance::Setup::build_line(3);
    let mut world =
        World::new(&meshpay_conformance::Setup { private_channels: vec![[0, 1]], ..setup });
    world.pay(&[0, 1, 2], 10);
    world.reserve(&[0, 1, 2], 10);
    world.reserve_at_hub(&[0, 1], 10);
    assert!(world.get_packets().is_empty(), "{world:?}");
    world.pay(&[0, 1], 7);
    world.reserve(&[0, 1], 10);
    world.deliver_all();
    assert_eq!(world.list_funding_locks(0, 1).len(), 1);
    assert_eq!(world.assert_heals(), [-7, 7, 0]);
}

/// The history of the payments to node 3 waits for no private peer, so the other peer must hold the fence.
#[test]
fn public_peer_exposes_an_image_that_lacks_a_channel_while_the_private_peer_is_absent() {
    for private_peer in [1, 2] {
        let setup = meshpay_conformance::Setup::build_graph(&[[0, 1], [0, 2], [1, 3]]);
        let private_channels = vec![[0, private_peer]];
        let mut world = World::new(&meshpay_conformance::Setup { private_channels, ..setup });
        world.back_up(0);
        world.open_channel([0, 3]);
        world.deliver_all();
        let payment = world.pay(&[0, 3], AMOUNT);
        world.deliver_all();
        assert_eq!(world.get_status(payment), Some(Status::Saved));
        world.restore(0);
        world.deliver_matching(|packet| !packet.involves(private_peer) && !packet.involves(3));
        let scope = HistoryScope::Sent(Some(world.get_identity(3).key().to_address()));
        assert_eq!(world.get_engine(0).confirm_unpaid(scope).err(), Some(Lost), "{private_peer}");
    }
}
