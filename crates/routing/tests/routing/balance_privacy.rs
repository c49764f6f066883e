//! A known issue (`journal/bugs/balances-in-tables.md`).

use std::time::Duration;

use crate::towns::{BALANCE_CENTS, create_line};

#[test]
#[should_panic(expected = "the payee's table shows the payer's balance")]
fn table_of_a_payee_is_independent_of_the_payers_balance() {
    let [first, repeated, other] = [2_000, 2_000, 64_000].map(|payer_cents| {
        let mut network = create_line(3);
        network.set_channel([0, 1], [payer_cents, BALANCE_CENTS]);
        network.run_before_storm();
        network.run_for(Duration::from_secs(3600));
        network.stored_tables[&2].clone()
    });
    assert_eq!(first, repeated);
    assert_eq!(first, other, "the payee's table shows the payer's balance");
}
