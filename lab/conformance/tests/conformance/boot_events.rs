//! What a boot reports to the checker, whose history may lack the events of the last commit.

use meshpay_conformance::{Setup, World};
use meshpay_protocol::Effect;

use crate::funding::{CAPACITY, FUNDER, FUNDING_PATH, RELAY, create_open};
use crate::split::create_committed_parts;
use crate::{Kind, PAYEE, PAYER, create_locked, create_started};

#[test]
fn boot_reports_each_open_incoming_funding_lock() {
    let events = create_open(3).list_boot_effects(RELAY).into_iter().filter_map(|effect| {
        let Effect::History(event) = effect else { return None };
        Some(format!("{event:?}")).filter(|text| text.starts_with("FundingLock"))
    });
    let [event] = &Vec::from_iter(events)[..] else { panic!("expected one funding lock event") };
    for field in ["outgoing: false", &format!("amount: {},", CAPACITY + 1), "change: Signed"] {
        assert!(event.contains(field), "{event} lacks {field}");
    }
}

/// No later event has the route and the fee of a reservation.
#[test]
fn boot_reports_a_reservation_that_is_still_opening() {
    let list_events = |world: &World| {
        let texts = world.list_boot_effects(FUNDER).into_iter().map(|it| format!("{it:?}"));
        Vec::from_iter(texts.filter(|text| text.starts_with("History(Reservation ")))
    };
    let mut world = World::new(&Setup::build_line(3));
    world.reserve(&FUNDING_PATH, CAPACITY);
    let [event] = &list_events(&world)[..] else { panic!("expected one reservation event") };
    assert!(event.contains(&format!("capacity: {CAPACITY}, fee: 1")), "{event}");
    world.deliver_all();
    assert_eq!(list_events(&world), [""; 0]);
}

/// The checker dates a lock by its first mention, which must precede any later disk loss of its offerer.
#[test]
fn boot_reports_each_lock_of_the_pending_list_as_signed() {
    let events = create_started().list_boot_effects(PAYER).into_iter().filter_map(|effect| {
        let Effect::History(event) = effect else { return None };
        Some(format!("{event:?}")).filter(|text| text.starts_with("Lock"))
    });
    let [event] = &Vec::from_iter(events)[..] else { panic!("expected one lock event") };
    for field in ["outgoing: true", "amount: 12,", "change: Signed"] {
        assert!(event.contains(field), "{event} lacks {field}");
    }
}

/// The checker needs to know which attempts were committed, also after a crash between that write and its event.
#[test]
fn boot_reports_each_committed_part() {
    let count_events = |world: &World| {
        let effects = world.list_boot_effects(PAYER).into_iter();
        effects.filter(|effect| format!("{effect:?}").contains("CommitLoaded")).count()
    };
    assert_eq!(count_events(&create_started()), 0);
    assert_eq!(count_events(&create_committed_parts().0), 2);
}

/// The checker pairs the two events by their hash, which includes the lock's salt.
#[test]
fn boot_reports_an_unsplit_commit_with_the_hash_of_its_lock() {
    let mut world = create_locked();
    world.deliver_one(PAYEE, Kind::Accept);
    let texts = Vec::from_iter(world.list_boot_effects(PAYER).iter().map(|it| format!("{it:?}")));
    let find_hash = |event_name: &str| {
        let text = texts.iter().find(|text| text.starts_with(&format!("History({event_name} ")));
        text.unwrap().split_once(" hash: ").unwrap().1.split([',', ' ']).next().unwrap()
    };
    assert_eq!(find_hash("CommitLoaded"), find_hash("State"));
}
