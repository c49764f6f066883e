# A refund repeated a repayment that was still running

**Found by:** a tester of the wallet's fixes.

**Symptom:** With the customer out of range, `pay ADDRESS 3.00` and then `refund SALE` both paid on the customer's return.

**Cause:** The search for an equal payment read only the history, which has no unfinished payments.

**Fix:** It reads the active payments first. One whose id marks it as the refund of another sale does not count.

**Rejected:** Recognizing a refund by its memo, which any payment can have.

**Test:** `refund_during_an_equal_payment_needs_force` in `tests/wallet/repeats.rs`.

**Cost:** A refund needs `--force` while an unrelated payment of its amount to its payer runs.
