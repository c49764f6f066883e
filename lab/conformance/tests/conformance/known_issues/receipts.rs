//! The amount of a receipt, which a payer with unverified history takes from its payee.

use meshpay_protocol::{Amount, Receipt, Terms};

use crate::*;

#[test]
#[should_panic(expected = "a receipt above Amount::MAX is valid")]
fn receipt_above_the_maximum_amount_is_invalid() {
    let world = create_line();
    let (_, terms, _) = world.forge_lock(&PATH, AMOUNT, 0);
    let [control, actual] = [Amount::MAX, Amount(u64::MAX)].map(|amount| {
        let terms = Terms { amount, ..terms.clone() };
        Receipt::sign(world.get_identity(PAYEE), terms).verify()
    });
    assert!(control);
    assert!(!actual, "a receipt above Amount::MAX is valid");
}
