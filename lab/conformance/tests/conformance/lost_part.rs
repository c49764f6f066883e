//! A known issue, whose test passes only while it exists.

use crate::split::{create_half_settled, drop_first_part_and_wipe};
use crate::*;

#[test]
#[should_panic(expected = "the payee shows the sale")]
fn split_payment_is_shown_after_a_disk_loss_between_its_parts() {
    let mut world = create_half_settled();
    drop_first_part_and_wipe(&mut world);
    assert_eq!(world.assert_heals(), PAID);
    world.deliver_all();
    assert_eq!(world.count_sales(PAYMENT), 1, "the payee shows the sale");
}
