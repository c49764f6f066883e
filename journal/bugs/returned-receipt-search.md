# A funder returned only the receipts in its last 256 history entries (V15)

**Found by** a code review, and reproduced in `lab/conformance`.

**Symptom.** A restored vendor's paid invoice stayed `unknown`, although the customer was in contact and had the receipt.

**Cause.** The search read one page of the customer's history.

**Fix.** It goes on until the missing total is found, or a saved payment's deadline precedes the reservation. One query can now cost a read of the history back to 44 days before the expiry.

**Test.** `lost_receipt_is_returned_from_behind_300_history_entries` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
