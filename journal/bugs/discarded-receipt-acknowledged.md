# A vendor acknowledged a returned receipt that it discarded (V15)

**Found by** a code review, and reproduced in `lab/conformance`.

**Symptom.** A restored vendor had the money of a voucher and was in contact with its customer, but the invoice stayed `unknown`.

**Cause.** The vendor takes a [returned receipt](lost-returned-receipt.md) only if its claims are redeemed or can be, but acknowledged it in any case. The check failed for a paid claim in two sequences:

- The receipt arrived in the last 30 days before the claim expiry, before its claim was redeemed.
- The receipt was delayed until the reservation had closed and the vendor's lock was dropped. The funder repeated it with the claim that it had queued, which no lock showed any more.

**Fix.** The vendor acknowledges only a receipt whose claims pass. When its own lock ends, the funder removes that lock's claim from the queued receipts, as a new one would lack it.
If the lock has ended short, it withdraws them.

**Cost.** A receipt that the vendor cannot take yet is repeated, at most until the funder's lock ends.

**Tests.** `receipt_that_returns_within_the_margin_is_repeated_until_its_claim_is_redeemed` and `returned_receipt_is_taken_although_its_lock_is_dropped_before_it_arrives` in `lab/conformance`. Both showed `unknown` without the fix.
