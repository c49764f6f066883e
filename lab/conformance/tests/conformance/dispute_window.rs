//! A node that gets one answered sync in every dispute window loses no dispute (L2a).

use meshpay_conformance::{DAY, LEDGER_SYNC_INTERVAL, World};
use meshpay_protocol::ledger::{Consent, LedgerStatus};

use crate::*;

/// Node 0 has paid node 1, and forced a close with the state before that payment.
fn create_old_close(consent: Consent) -> World {
    let mut world = World::new(&Setup::build_line(2));
    world.make_dishonest(0);
    world.pay(&[0, 1], AMOUNT);
    world.deliver_all();
    world.submit_evidence(0, 1, 0, consent);
    world.drop_packets();
    world
}

/// Lets days pass until the ledger has paid the channel out, and returns their number.
fn count_days_until_payout(world: &mut World, run_day: impl Fn(&mut World, u32)) -> u32 {
    let id = world.get_channel(1, 0).id;
    let payout_day = (0..100).find(|day| {
        run_day(world, *day);
        world.advance_time(DAY);
        world.submit_actions(0, Vec::new());
        matches!(world.get_ledger().get_status(id), Some(LedgerStatus::Closed(_)))
    });
    payout_day.expect("the dispute ends") + 1
}

#[test]
fn old_state_falls_although_the_answer_that_shows_it_is_the_only_one_in_the_window() {
    for consent in [Consent::Draining, Consent::Withheld, Consent::Full] {
        for [first_day, gap_days] in [[0, 29], [2, 29], [15, 16], [29, 3], [29, 29]] {
            for (loses_answer, reboots) in [(false, false), (true, false), (true, true)] {
                let mut world = create_old_close(consent);
                if loses_answer {
                    world.send_one_sync(1, false);
                }
                for day_count in [first_day, gap_days] {
                    world.advance_time(day_count * DAY);
                    if reboots {
                        world.reboot(1);
                    }
                    world.sync_through_gateway(1, |_| {});
                    world.drop_packets();
                }
                world.pass_sync_interval();
                world.advance_time(LEDGER_SYNC_INTERVAL);
                world.sync_ledger(1);
                let case = (consent, first_day, gap_days, loses_answer, reboots);
                assert_eq!(world.compute_gain(1), AMOUNT as i64, "{case:?}");
            }
        }
    }
}

#[test]
fn party_that_syncs_and_never_submits_delays_the_payout_by_at_most_one_window() {
    let sync_daily = |world: &mut World, _| world.send_one_sync(1, false);
    assert_eq!(count_days_until_payout(&mut create_old_close(Consent::Full), sync_daily), 60);
}

#[test]
fn extension_ends_with_the_submission_that_it_awaits() {
    // The ledger never pays early beside a withheld consent.
    let mut world = create_old_close(Consent::Withheld);
    let sync_late = |world: &mut World, day| {
        if day == 20 {
            world.sync_ledger(1);
        }
    };
    assert_eq!(count_days_until_payout(&mut world, sync_late), 30);
}
