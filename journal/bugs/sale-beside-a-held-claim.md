# A vendor that lost its disk beside a held claim did not show the sale (V14h)

**Found by** the random walks of [filed locks](../decisions/filed-locks.md), in 24 of 5,000 histories.

**Cause.** The ledger paid the held claim, and the next boot found it in the outcome. A claim holds only the hash of the terms. The ledger had them in the funder's commit, but omitted a commit whose claim it had.
The vendor also stopped asking at the claim expiry, which can precede the sync that shows it the claim.

**Fix.** The ledger returns the commit of the highest claim, and the vendor takes the two as a returned receipt (V15g). It asks until 60 days after the claim expiry, which allows for two syncs.
A funder that learns of the claim before it has filed its commit files none; it returns the receipt when the two meet.

**Test.** `sale_is_shown_although_the_beneficiary_loses_its_disk_beside_a_held_claim`.
