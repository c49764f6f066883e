# A vendor that lost its disk beside a held claim did not show the sale (V14h)

**Found by** the random walks of [filed locks](../decisions/filed-locks.md), in 24 of 5,000 histories.

**Cause.** The ledger paid the held claim, and the next boot found it in the outcome. A claim holds only the hash of the terms. The ledger had them in the funder's commit, but omitted a commit whose claim it had.
The vendor also stopped asking at the claim expiry, which can precede the sync that shows it the claim.

**Fix.** The ledger returns the commit of the highest claim, and the vendor takes the two as a returned receipt (V15g). It asks until 60 days after the claim expiry, which allows for two syncs.
A funder that learns of the claim before it has filed its commit files none; it returns the receipt when the two meet.

**Test.** `sale_is_shown_although_the_beneficiary_loses_its_disk_beside_a_held_claim`.

**Model.** `held-claim-sale` requires the sale after 90 days with only the ledger, and fails with the defect `NoClaimedCommit`. Its first version let the funder take part, and found one more sequence:
the funder's answer ends the restored vendor's query, its receipt is lost, and the vendor no longer asks the ledger. The funder repeated the receipt only until the claim expiry. After 120 days apart the vendor had the money, and never showed the sale.

**Second fix (V15f).** The funder repeats a returned receipt until it is acknowledged, and the record has no expiry. A receipt whose lock has ended carries no claim, so the vendor can take it at any time.
Until the two meet, the vendor's history is `lost`, which denies no sale. `held-claim-receipt` lets the funder take part, and fails with the defect `ExpireReturnedReceipt`.
The sequence is `sale_is_shown_although_its_returned_receipt_is_lost_before_a_long_partition`.

**Rejected.** Keeping the vendor's query until the receipt arrives. The query also decides when a lock may end (V14c), and it ends on day 150. The ledger has the terms only if the funder has filed that commit.

**Cost.** Toward a vendor that never returns, the funder repeats each such receipt for good: by the retransmitter's limits, every 40 minutes without a live path.
