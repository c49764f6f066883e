# A repeated request used up a later quote

**Found by:** a tester of the wallet's fixes.

**Symptom:** After a quote of 0.04 and a repeat of an earlier saved payment of that amount, the next payment cost 0.40.

**Cause:** The repeat bound the quote to its saved id, so the quote counted as used.

**Fix:** A request whose id is pending, committed or saved leaves the quotes as they are.

**Rejected:** Skipping every id with a record: an `unknown` one can still be paid, and needs the limit.

**Test:** `repeat_of_a_saved_payment_does_not_use_up_a_later_quote` in `tests/wallet/quoted_fees.rs`.

**Cost:** One more status query for a payment that has a quote.
