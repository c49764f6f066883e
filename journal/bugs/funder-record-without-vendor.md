# A funder's record never finished without the vendor (V7)

**Found by** a code review, and reproduced in `lab/conformance`.

**Symptom.** A customer had paid from a reservation, and the vendor never returned. Half a year later, with the lock ended, her history was still `unverified` after every boot. The record also kept one of her 256 slots.

**Cause.** A record with a claim finished only at the vendor's answer, since the vendor may need that claim.

**Fix.** It also finishes once the lock has ended, no commit is undecided, and the ledger's time has passed the claim expiry. No hop takes a claim then.

**Test.** `record_with_a_claim_finishes_after_the_claim_expiry_without_the_beneficiary` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
