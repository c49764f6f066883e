//! Money that an honest node loses with its disk, although another node or the ledger could keep a copy.

use meshpay_conformance::{DAY, TIMEOUT};

use crate::filings::{pass_intervals, pass_intervals_in_contact};
use crate::forwarded_proofs::create_dropped_first_hop;
use crate::split::drop_first_part_and_wipe;
use crate::*;

/// The first relay has dropped the settled part from both hops, so only the payer has the proof that would pay the
/// second part (`journal/bugs/relay-keeps-the-proof-of-a-part.md`).
#[test]
#[should_panic(expected = "the second part is refunded")]
fn saved_split_is_paid_whole_although_its_settled_part_is_dropped_from_every_hop() {
    let [control, actual] = [World::reboot, World::wipe].map(|restart_payer| {
        let mut world = create_dropped_first_hop();
        drop_first_part_and_wipe(&mut world);
        restart_payer(&mut world, PAYER);
        pass_intervals(&mut world, 5, &PATH);
        world.run_until_stable(|_| true).unwrap();
        world.compute_gain(PAYEE)
    });
    assert_eq!(control, PAID[PAYEE]);
    assert_eq!(actual, PAID[PAYEE], "the second part is refunded");
}

/// The filed proof settles the first hop, so the payer pays and the first relay keeps the amount.
#[test]
#[should_panic(expected = "the payee has released a lock whose proof it has filed")]
fn payee_without_its_disk_keeps_a_filed_lock_although_the_payer_aborts_it() {
    let mut failed = create_locked();
    failed.advance_time(TIMEOUT);
    failed.deliver_one(PAYEE, Kind::Accept);
    let abort = failed.take_packet(PAYER, Kind::Abort).get_message().clone();
    let [control, actual] = [World::reboot, World::wipe].map(|restart| {
        let mut world = create_settling();
        for _ in 0..2 {
            world.advance_time(16 * DAY);
            world.sync_ledger(PAYEE);
        }
        world.drop_packets();
        restart(&mut world, PAYEE);
        world.exchange(RELAY_2, PAYEE);
        world.deliver_forged(PAYER, PAYEE, abort.clone());
        world.exchange(RELAY_2, PAYEE);
        pass_intervals_in_contact(&mut world, 5, &PATH[1..]);
        world.compute_gain(PAYEE)
    });
    assert_eq!(control, PAID[PAYEE]);
    assert_eq!(actual, PAID[PAYEE], "the payee has released a lock whose proof it has filed");
}
