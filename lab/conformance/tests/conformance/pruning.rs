//! Records that no promise needs are deleted.

use crate::funding::*;
use crate::*;

#[test]
fn finished_reservation_is_deleted_after_its_claim_expiry() {
    let mut world = create_open(3);
    world.close_reservation(FUNDER, 0);
    world.deliver_all();
    let count_records = |world: &World| ENDS.map(|node| world.count_records(node));
    // The first sync adds the record of the ledger's running time.
    let finished_counts = count_records(&world).map(|count| count + 1);
    (0..3).for_each(|_| world.pass_sync_interval());
    assert_eq!(count_records(&world), finished_counts);
    world.pass_sync_interval();
    assert_eq!(count_records(&world), finished_counts.map(|count| count - 2));
    assert_eq!(world.assert_heals(), [0; 3]);
}
