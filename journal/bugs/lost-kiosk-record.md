# A lost kiosk record was never repaired

**Found by** a tester of the mesh.

**Symptom.** A kiosk whose only link was down for 10 s never learned of a kiosk that had joined meanwhile.

**Cause.** The record was sent into the failing link, and dropped after 6 s without a route. An adjacency that returns within 180 s got no summary, and the periodic summary
had no timer of its own, so an idle backbone never sent it.

**Fix.** The next summary schedules a flush. An adjacency that returns after 3 s or more gets a summary at once, if no other path led to its kiosk.

**Rejected.** A summary at every return: it lists every kiosk, and links at the limit of the radio's range stall all the time.

**Tests** in the mesh: `record_that_is_lost_in_an_outage_is_repaired_when_the_link_returns` and `lost_record_is_repaired_on_an_idle_backbone`.

**Cost.** An idle backbone sends one summary per adjacency and direction every five minutes, or less often in a large town. The receiver's rate limit for summaries is unchanged.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
