# A receipt could name any amount

**Found by** a code review.

**Symptom.** A receipt of 2^64 - 1 cents was valid. A payer with unverified history takes the amount of an earlier payment from its receipt, so a lying payee could make it show that amount.
By a reading of the code, a batch's total could then overflow and crash the node. No money moves.

**Cause.** A payment request is bounded, but `Receipt::verify` checked only the signature.

**Fix.** It also requires an amount of at most `Amount::MAX`. Saturating each sum lost: the amount would still be shown, and every new sum would need the same care.

**Cost.** None, since no payment can exceed that bound.

**Tests.** `receipt_above_the_maximum_amount_is_invalid`.
