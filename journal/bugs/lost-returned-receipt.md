# A receipt returned to a restored vendor only once (V15)

**Found by** a code review, and reproduced in `lab/conformance`.

**Symptom.** A restored vendor's paid invoice stayed `unknown`, although the customer was in contact and had the receipt. The money was not affected.

**Cause.** The funder's answer ended the vendor's query, even if a receipt beside it was lost. And a vendor that learned the claim from its last hop and then rebooted
asked only for the receipts above that claim.

**Fix.** The funder stores each such receipt, and repeats it until the vendor acknowledges it. The first version stopped at the claim expiry, which [hid a sale](sale-beside-a-held-claim.md). The vendor stores the total of an unanswered query when its claim rises.

**Rejected.** Repeating the query until the receipts add up. It would never end toward a funder that has lost its history.

**Cost.** One record and one message for each returned receipt.

**Tests.** `lost_returned_receipt_is_sent_again` and `receipt_is_returned_although_the_vendor_reboots_with_the_claim_of_its_last_hop` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
