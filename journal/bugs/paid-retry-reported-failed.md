# A paid refund was reported as failed after a disk loss

**Found by:** a tester of the wallet's commands.

**Symptom:** A refund or a batch row failed once and was then paid. After the payer lost its store, the same command said "Nothing
was paid" and advised a new invoice.

**Cause:** The payer derived the first id again. The payee refused it because a retry was paid, but sent an ordinary refusal.

**Fix:** The payee answers with the receipt of the paid id, and sends nothing while that is being settled. The payer saves that
payment and fails the other id with `invoice_taken`. `refund`, `pay-all` and the page then report the saved one, which they find
without the failures before it.

**Rejected:** Trying the next ids after `refused`: a wallet that the refund has emptied fails with `no_liquidity` instead. Sending
the receipt beside the refusal: only the refusal might arrive.

**Test:** `refund_and_batch_row_that_a_retry_paid_are_reported_as_paid_after_a_disk_loss` in `tests/wallet/repeats.rs`.

**Cost:** One range scan at the payee for each request to close a payment.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
