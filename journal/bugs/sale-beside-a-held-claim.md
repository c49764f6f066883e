# A vendor that lost its disk beside a held claim did not show the sale (V14h)

**Found by** the random walks of [filed locks](../decisions/filed-locks.md), in 24 of 5,000 histories.

**Cause.** The ledger paid the held claim, and the next boot found it in the outcome. A claim holds only the hash of the terms. The ledger had them in the funder's commit, but omitted a commit whose claim it had.
The vendor also stopped asking at the claim expiry, which can precede the sync that shows it the claim.

**Fix.** The ledger returns the commit of the highest claim, and the vendor takes the two as a returned receipt (V15g). It asks until 60 days after the claim expiry, which allows for two syncs.
A funder that learns of the claim before it has filed its commit files none; it returns the receipt when the two meet.

**Test.** `sale_is_shown_although_the_beneficiary_loses_its_disk_beside_a_held_claim`.

**Model.** `held-claim-sale` requires the sale after 90 days with only the ledger, and fails with the defect `NoClaimedCommit`. Its first version let the funder take part, and found one more sequence, which is open:
the funder's answer ends the restored vendor's query, its receipt is lost, and the vendor no longer asks the ledger. The funder repeats the receipt if they meet soon. After 120 days apart the vendor has the money, and never shows the sale (`sale_is_shown_although_its_returned_receipt_is_lost_before_a_long_partition`).
A fix would keep the query until the receipt arrives, but the query also decides when a lock may end (V14c), so that needs its own model checks. The model now keeps the funder away.
