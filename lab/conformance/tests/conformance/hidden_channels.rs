//! Payments on a channel that a restored payee does not know, or that its invoices do not wait for.

use meshpay_conformance::{DAY, Kind, Packet, Setup, Status, World};
use meshpay_protocol::funding::Draw;
use meshpay_protocol::message::{FunderRequest, VoucherCommit, VoucherDecision};
use meshpay_protocol::{Amount, ChannelPhase, InvoiceId, InvoiceStatus, Message, ReleaseCause};

use crate::funding::*;
use crate::voucher::commit_voucher;

const PAYMENT: usize = 0;

/// The beneficiary has a backup with the returned invoice of `cents`. After it, the funder has opened a
/// direct channel and reserved 5 cents there, and the relay has not heard the beneficiary.
fn create_reservation_on_later_channel(cents: u64) -> (World, InvoiceId) {
    let mut world = create_open(3);
    let invoice = world.create_invoice(BENEFICIARY, cents);
    world.back_up(BENEFICIARY);
    world.open_channel(ENDS);
    world.run_until_stable(|packet| !packet.involves(RELAY)).unwrap();
    world.reserve(&ENDS, 5);
    world.run_until_stable(|packet| !packet.involves(RELAY)).unwrap();
    (world, invoice)
}

#[test]
fn commit_without_an_offer_pays_no_open_invoice_over_a_later_channel() {
    let (mut world, old_invoice) = create_reservation_on_later_channel(4);
    let new_invoice = world.create_invoice(BENEFICIARY, 4);
    let condition = world.get_condition(&ENDS);
    for (invoice, seed, is_paid) in [(old_invoice, 1, false), (new_invoice, 2, true)] {
        let (_, terms, proof) =
            world.forge_lock_with(&ENDS, 4, seed, |terms| terms.invoice_id = Some(invoice));
        let (funder, draws) = (world.get_identity(FUNDER), vec![Draw::new(&condition, Amount(4))]);
        let commit = VoucherCommit::sign(funder, &condition, draws, (terms, proof.secret));
        let message = world.forge_request(&condition, FUNDER, FunderRequest::Commit(commit));
        world.deliver_forged(FUNDER, BENEFICIARY, message);
        let status = world.get_invoice_status(BENEFICIARY, invoice);
        assert_eq!(matches!(status, Some(InvoiceStatus::Paid(_))), is_paid, "{status:?}");
    }
}

#[test]
fn accepted_voucher_is_paid_by_its_draw_on_a_later_channel_and_never_denied() {
    let (mut world, invoice) = create_reservation_on_later_channel(13);
    let [_, commit] = commit_voucher(&mut world, 13, Some(invoice));
    let commits = [commit, world.take_packet(FUNDER, Kind::Funder)];
    for commit in commits {
        let mut world = world.clone();
        world.deliver(&commit);
        assert_eq!(world.count_sales(PAYMENT), 1);
        world.drop_packets();
        world.restore(BENEFICIARY);
        world.exchange(RELAY, BENEFICIARY);
        world.advance_time(DAY);
        assert_eq!(world.get_invoice_status(BENEFICIARY, invoice), Some(InvoiceStatus::Checking));
        assert_eq!(world.assert_heals(), [-14, 1, 13]);
    }
}

/// Removes the beneficiary's first message to the funder, and returns its decision.
fn take_decision(world: &mut World) -> Option<VoucherDecision> {
    let packet = world.take_packet(BENEFICIARY, Kind::Beneficiary);
    let Message::Beneficiary(message) = packet.get_message() else { panic!("{packet:?}") };
    message.decision.clone().map(|(_, decision)| decision)
}

/// Closes the beneficiary's channel at the ledger.
fn close_last_hop(world: &mut World) {
    world.close_channel(BENEFICIARY, RELAY, false);
    for node in [BENEFICIARY, RELAY].repeat(3) {
        world.sync_ledger(node);
    }
    assert!(matches!(world.get_channel(RELAY, BENEFICIARY).phase, ChannelPhase::Closed { .. }));
}

#[test]
fn superseded_channel_takes_no_lock_or_offer_for_an_invoice() {
    for (is_voucher, has_successor) in [(false, false), (true, false), (false, true), (true, true)]
    {
        let mut world = create_open(3);
        world.back_up(RELAY);
        close_last_hop(&mut world);
        if has_successor {
            world.open_channel([RELAY, BENEFICIARY]);
        }
        world.drop_packets();
        world.restore_key(BENEFICIARY);
        // The outcome of the first channel is lost.
        world.deliver_matching(|it| {
            matches!(it.get_kind(), Kind::ChannelQuery | Kind::Certificate)
                && !matches!(it.get_message(), Message::ClosedChannel(_))
        });
        if !has_successor {
            world.deliver_matching(|it| {
                matches!(it.get_message(), Message::Handshake(_) | Message::CloseNotice(_))
            });
        }
        world.drop_packets();
        world.reboot(BENEFICIARY);
        let invoice = world.create_invoice(BENEFICIARY, 4);
        // The relay's image lacks the close, so it resumes the first channel unless that has a successor.
        world.restore(RELAY);
        let is_delivered = |packet: &Packet| packet.get_kind() != Kind::Certificate;
        world.exchange(FUNDER, RELAY);
        if !is_voucher {
            world.pay_invoice(&FUNDING_PATH, 4, Some(invoice));
            world.exchange(FUNDER, RELAY);
        }
        world.run_until_stable(is_delivered).unwrap();
        if is_voucher {
            world.pay_by_voucher(ENDS, 4, Some(invoice));
            world.deliver_one(FUNDER, Kind::Funder);
        }
        if has_successor {
            world.run_until_stable(is_delivered).unwrap();
            assert_eq!(world.get_channel(RELAY, BENEFICIARY).phase, ChannelPhase::Resuming);
        } else if is_voucher {
            assert!(matches!(take_decision(&mut world), Some(VoucherDecision::Rejected(_))));
        } else {
            assert_eq!(world.get_causes(PAYMENT), [ReleaseCause::UnknownPeer]);
        }
        assert!(!world.was_shown(PAYMENT, Status::Committed));
    }
}

#[test]
fn old_home_refuses_a_commit_that_ended_on_a_channel_which_it_never_knew() {
    for is_voucher in [false, true] {
        let mut world = World::new(&Setup::build_line(3));
        world.back_up(BENEFICIARY);
        world.reopen_channel([RELAY, BENEFICIARY]);
        if is_voucher {
            world.reserve(&FUNDING_PATH, CAPACITY);
            world.deliver_all();
            commit_voucher(&mut world, 4, None);
            world.advance_time(33 * DAY);
            world.sync_ledger(BENEFICIARY);
        } else {
            world.pay(&FUNDING_PATH, 4);
            world.deliver_matching(|packet| packet.get_kind() != Kind::Secret);
            world.advance_time(DAY);
        }
        world.run_until_stable(Packet::is_channel_message).unwrap();
        assert_eq!(world.compute_gain(FUNDER), 0);
        close_last_hop(&mut world);
        world.drop_packets();
        world.restore_files(BENEFICIARY);
        assert_eq!(world.get_status(PAYMENT), Some(Status::Committed));
        world.sync_through_gateway(BENEFICIARY, |world| {
            run_without_ledger_at_beneficiary(world, |_| true)
        });
        world.run_until_stable(|_| true).unwrap();
        assert_eq!(world.get_status(PAYMENT), Some(Status::Failed), "is_voucher: {is_voucher}");
        assert_eq!([FUNDER, RELAY].map(|node| world.compute_gain(node)), [0; 2]);
    }
}

fn run_without_ledger_at_beneficiary(world: &mut World, filter: fn(&Packet) -> bool) {
    for _ in 0..4 {
        world.run_until_stable(filter).unwrap();
        world.fail_sync(BENEFICIARY);
        world.deliver_matching(filter);
        world.sync_ledger(RELAY);
        world.deliver_matching(filter);
    }
}

#[test]
fn old_home_refuses_no_commit_whose_lock_is_pending_on_a_channel_which_it_never_knew() {
    let mut world = World::new(&Setup::build_line(3));
    world.back_up(BENEFICIARY);
    world.reopen_channel([RELAY, BENEFICIARY]);
    world.reserve(&FUNDING_PATH, CAPACITY);
    world.deliver_all();
    let [_, commit] = commit_voucher(&mut world, 4, None);
    close_last_hop(&mut world);
    world.drop_packets();
    world.restore_files(BENEFICIARY);
    run_without_ledger_at_beneficiary(&mut world, |packet| {
        !matches!(packet.get_message(), Message::Certificate(..) | Message::ClosedChannel(_))
    });
    world.deliver(&commit);
    assert_eq!(take_decision(&mut world), None);
    assert_eq!(world.assert_heals(), [-4, 0, 4]);
}

/// Returns the statement of their closed channel with which the relay would answer the beneficiary.
fn query_closed_channel(world: &World) -> Packet {
    let mut world = world.clone();
    world.deliver_forged(BENEFICIARY, RELAY, Message::ChannelQuery);
    world.take_packets(|packet| matches!(packet.get_message(), Message::ClosedChannel(_))).remove(0)
}

fn is_last_hop_closed(world: &World) -> bool {
    matches!(world.get_channel(BENEFICIARY, RELAY).phase, ChannelPhase::Closed { .. })
}

#[test]
fn statement_with_changed_payouts_closes_no_channel() {
    let mut world = create_open(3);
    close_last_hop(&mut world);
    let Message::ClosedChannel(statement) = query_closed_channel(&world).get_message().clone()
    else {
        unreachable!()
    };
    world.make_dishonest(RELAY);
    world.restore_key(BENEFICIARY);
    let mut forged = statement.clone();
    forged.close.as_mut().unwrap().0.payouts = [Amount(1); 2];
    let mut forged_with_id = forged.clone();
    forged_with_id.close.as_mut().unwrap().1.body.statement_id = forged.to_id();
    for (statement, is_valid) in [(forged, false), (forged_with_id, false), (statement, true)] {
        world.deliver_forged(RELAY, BENEFICIARY, Message::ClosedChannel(statement));
        assert_eq!(is_last_hop_closed(&world), is_valid);
    }
}

#[test]
fn stale_statement_makes_no_restored_beneficiary_take_a_voucher_on_an_ended_lock() {
    let mut world = create_open(3);
    let [_, commit] = commit_voucher(&mut world, 4, None);
    close_last_hop(&mut world);
    let statement = query_closed_channel(&world);
    world.drop_packets();
    // The funder misses its ledger sync, so the beneficiary ends the lock without the commit (V14c).
    world.advance_time(33 * DAY);
    (0..3).for_each(|_| world.sync_ledger(BENEFICIARY));
    world.sync_ledger(RELAY);
    assert_eq!(world.get_channel(RELAY, BENEFICIARY).funding.lock_count, 0);
    world.drop_packets();
    world.restore_key(BENEFICIARY);
    for _ in 0..2 {
        world.deliver(&statement);
        assert!(is_last_hop_closed(&world));
        world.deliver(&commit);
        world.run_until_stable(|packet| !packet.involves(RELAY)).unwrap();
        assert_eq!(world.count_sales(PAYMENT), 0);
        assert!(!world.was_shown(PAYMENT, Status::Saved));
        world.reboot(BENEFICIARY);
    }
    world.sync_with_honest_nodes();
    world.run_until_stable(|_| true).unwrap();
    assert_eq!((world.get_status(PAYMENT), world.count_sales(PAYMENT)), (Some(Status::Failed), 0));
}
