//! When the last hop closes its channel early for a commit at the ledger (V14).

use meshpay_conformance::{DAY, NodeIndex, Setup, Status, World};
use meshpay_protocol::ChannelPhase;

use crate::PAYMENT;
use crate::funding::*;
use crate::voucher::commit_voucher;

/// Lets 120 days pass without a message. Each node visits the ledger every 29 days, from its offset on.
fn run_partition(world: &mut World, offset_days: [u32; 3]) {
    for day in 0..120 {
        world.advance_time(DAY);
        for node in FUNDING_PATH.into_iter().filter(|node| day % 29 == offset_days[*node]) {
            world.visit_ledger(node);
        }
        world.drop_packets();
    }
}

#[test]
fn lost_commit_is_paid_in_each_order_of_visits() {
    for path in [&FUNDING_PATH[..], &ENDS] {
        for lose_disk in [World::wipe as fn(&mut World, NodeIndex), World::restore] {
            for offset_days in [[28, 27, 26], [0, 1, 0], [28, 0, 28], [0, 28, 27]] {
                let mut world = World::new(&Setup::build_graph(&[[0, 1], [1, 2], ENDS]));
                world.reserve(path, CAPACITY);
                world.deliver_all();
                world.back_up(BENEFICIARY);
                let [_, commit] = commit_voucher(&mut world, 4, None);
                world.deliver(&commit);
                lose_disk(&mut world, BENEFICIARY);
                run_partition(&mut world, offset_days);
                assert_eq!(world.assert_heals(), [-4, 0, 4]);
            }
        }
    }
}

#[test]
fn busy_channel_stays_open_after_a_reboot() {
    let mut world = create_open(3);
    commit_voucher(&mut world, 4, None);
    for day_count in [1, 28, 2] {
        world.advance_time(day_count * DAY);
        world.drop_packets();
        world.visit_ledger(FUNDER);
        world.visit_ledger(RELAY);
        world.pay(&[RELAY, BENEFICIARY], 1);
        world.deliver_matching(|packet| !packet.involves(FUNDER));
    }
    world.reboot(RELAY);
    for _ in 0..2 {
        world.visit_ledger(RELAY);
        assert_eq!(world.get_channel(RELAY, BENEFICIARY).phase, ChannelPhase::Resuming);
    }
    world.exchange(RELAY, BENEFICIARY);
    assert_eq!(world.get_channel(RELAY, BENEFICIARY).phase, ChannelPhase::Open);
}

#[test]
fn channel_stays_open_without_a_commit_or_after_an_exchange_or_the_beneficiarys_visit() {
    for (has_commit, has_exchange, has_visit) in
        [(false, false, false), (true, true, false), (true, false, true)]
    {
        let mut world = create_open(3);
        if has_commit {
            commit_voucher(&mut world, 4, None);
        }
        for day_count in [1, 28, 2] {
            world.advance_time(day_count * DAY);
            world.drop_packets();
            world.visit_ledger(FUNDER);
            world.visit_ledger(RELAY);
            assert_eq!(world.get_channel(RELAY, BENEFICIARY).phase, ChannelPhase::Open);
            if has_exchange {
                let payment = world.pay(&[RELAY, BENEFICIARY], 1);
                world.deliver_matching(|packet| !packet.involves(FUNDER));
                assert_eq!(world.get_status(payment), Some(Status::Saved));
            }
            if has_visit {
                world.visit_ledger(BENEFICIARY);
            }
        }
        assert_eq!(world.get_channel(FUNDER, RELAY).phase, ChannelPhase::Open);
        world.assert_heals();
        assert!(!has_commit || world.get_status(PAYMENT) == Some(Status::Saved));
    }
}

/// A known issue (`journal/vendor-loses-voucher.md`).
#[test]
#[should_panic(expected = "FailedButPaid")]
fn lost_commit_is_paid_although_the_beneficiary_reboots_between_its_only_resume_and_the_filing() {
    let mut world = create_open(3);
    let [_, commit] = commit_voucher(&mut world, 4, None);
    world.deliver(&commit);
    world.drop_packets();
    world.wipe(BENEFICIARY);
    world.advance_time(DAY);
    world.visit_ledger(RELAY);
    world.exchange(RELAY, BENEFICIARY);
    world.reboot(BENEFICIARY);
    run_partition(&mut world, [28, 27, 26]);
    world.assert_heals();
}
