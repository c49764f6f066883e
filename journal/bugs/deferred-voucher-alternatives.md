# A usable reservation was never tried

**Found by** a tester of reservations. A customer had 10.00 at a vendor through one kiosk and 5.00 through another, which was dead. After the vendor's restart, payments of 2.00 timed out and one of 6.00 was saved.

**Cause.** A voucher draws on the smallest reservation that covers it. The vendor deferred it until the dead kiosk would answer (V3), and the funder kept that offer.

**Fix.** A payment remembers the sets of reservations that were deferred. If other idle reservations cover it, the funder aborts the offer and draws on those. An uncommitted offer pays nothing, so this is safe. Without an alternative the offer stays live.

**Rejected.** Marking the reservation instead of the payment saves a round trip, but needs a rule for clearing the mark. Cycling through deferred sets would never go quiet; if all are deferred, the payment waits on the last one and on routes.

**Test.** `voucher_choice.rs` of the conformance tests. **Cost:** one more round trip with the vendor for each deferred set.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
