# A repeat was refused, or cancelled another payment of its sale

**Found by:** a tester who checked a record of clients' requests, and a tester of the protocol.

**Symptom:** After a disk loss, the repeat of a paid replacement was refused in favor of a recovering payment of the original,
which then said "Nothing was paid". A repeat for an older replacement cancelled the pending payment of the newer one.

**Cause:** The admission of an invoice payment treated a repeat as a new payment.

**Fix:** A repeat is refused only for a saved payment of the same sale, and cancels nothing. A saved payment of a sale is now
reported before an unfinished one.

**Test:** The tests `repeat_of_a_paid_replacement_*` and `repeat_does_not_cancel_*` in `tests/wallet/repeats.rs`.

**Cost:** None.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
