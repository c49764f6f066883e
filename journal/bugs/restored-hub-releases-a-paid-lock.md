# A restored hub released a lock that its funding lock had paid

**Found by** the fault search, in seed 9553100059 of a build whose timing had changed.

**Symptom.** A saved payment's lock on a hub channel was released, while the next hop had settled it. The funding lock had paid the hub, so nobody lost money. The funder, which had kept its disk,
then answered `unknown` for another payment, as a node with lost history does.

**Cause.** The hub's settlement never reached the funder. The hub ended its funding lock with the proof in its claim, and dropped that proof on the next channel (H6). It then booted from an image
with the open reservation, and resumed the hub channel and the next hop before its last hop. With a fence and no forward, the lock counted as never forwarded.

**Fix.** H5c. The image lacks the list that dropped the proof, so the next hop's resume exposes it, and the hub then waits for its last hop. That shows the end of the
funding lock, which closes the hub channel, or else that no proof can have been dropped.

Waiting on every hub channel was built first, and broke the lock bound in seed 6553100049. Only a close flag or the expiry lets a hub end the funding lock, so no other channel waits.
Keeping the proof until the funder countersigns lost: an absent funder would hold a slot of the vendor's channel for good.

A tester showed on real processes that the fix missed an image that the ledger exposes: that view reconciled the locks before the next commit marked the hub channels as old.
The reconciliation now marks them first (`hub_whose_image_the_ledger_exposes_releases_no_paid_lock`).

**Cost.** A hub that knows of a disk loss refunds a recovered lock of a closing hub channel only after its last hop has answered. That money could return only through the last hop anyway,
but the lock bound does not count that exchange. A plain reboot waits no longer than before.

**Tests.** `restored_hub_releases_no_lock_that_its_ended_funding_lock_has_paid` and `restored_hub_needs_its_last_hop_for_a_refund_only_after_the_close_flag`. The model `hub-disk-after-end` finds the defect `HubInfersRefund`.
