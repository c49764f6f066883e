# Offers were ignored long after an uplink had stopped flapping

**Found by** a tester of the mesh.

**Symptom.** After a relay's link to its kiosk had flapped for a minute, the phones behind it could not be paid for minutes.

**Cause.** Each returning offer cost 8 tokens, one token a second was repaid, and the debt had no bound.

**Fix.** The debt is at most 24 tokens, the cost of one advertisement. Offers count again at most 24 s after their last change.

**Rejected.** Not charging a neighbor that is in debt: one that changes its offers every second would then be believed every eighth second, instead of never.

**Test.** `offers_are_ignored_while_an_uplink_flaps_and_used_soon_afterwards` in the mesh.

**Cost.** A dishonest phone is also believed again after 24 s without a change.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
