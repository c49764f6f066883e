# The page took `unknown` for a final status

**Found by:** a tester of the page and the command line.

**Symptom:** The till stayed on "Not known" after the invoice was paid. The Pay tab did the same for a payment.

**Cause:** Both loops ended at `unknown`, which a receipt can still change.

**Fix:** They poll an unknown invoice or payment once a second. The till's copy of an invoice, which it shows if the node loses the record, now holds the sale's result.

**Rejected:** Holding `wait=final` for `unknown`, which may never change.

**Test:** `unknown_sale_is_listed_and_turns_paid_by_a_returned_receipt` in `tests/wallet/undecided_sales.rs`. `unknown_payment_is_followed_until_it_is_decided` in `tests/wallet/page_updates.rs`.

**Cost:** One request a second on that screen.
