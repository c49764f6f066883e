# A refund that was recorded before its sale was never linked

**Found by** a tester of the clients, on real processes, at each end.

**Symptom.** A kiosk left during a purchase, and the vendor refunded it over another. A customer whose receipt came after the refund counted the refund as a sale.
A vendor that refunded by the receipt while its till was `checking` counted the sale, but not the refund. Both lasted for good.

**Cause.** The history index compared a payment only with earlier ones.

**Fix.** A new payment is also compared with the earlier opposite payments of its amount that have no invoice. So is a running payment, whose refund would otherwise be a sale until the receipt arrives.
The index is derived at each boot, so existing stores are repaired.

**Test.** `refund_that_precedes_its_sale_in_the_history_is_linked_at_both_ends` in `tests/wallet/takings.rs` pays the refund's id first, which gives that order without a race. The tester's two scripts with a moving kiosk pass too.

**Cost.** One more index entry for each payment without an invoice, and one more request to the node for each use of the index.
