//! The amount of a receipt, which a payer with unverified history takes from its payee.

use meshpay_protocol::{Amount, Receipt, Terms};

use crate::*;

#[test]
fn receipt_above_the_maximum_amount_is_invalid() {
    let world = create_line();
    let (_, terms, _) = world.forge_lock(&PATH, AMOUNT, 0);
    for (cents, is_valid) in [(Amount::MAX.0, true), (Amount::MAX.0 + 1, false), (u64::MAX, false)]
    {
        let terms = Terms { amount: Amount(cents), ..terms.clone() };
        let receipt = Receipt::sign(world.get_identity(PAYEE), terms);
        assert_eq!(receipt.verify(), is_valid, "cents: {cents}");
    }
}
