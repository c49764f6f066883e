# A payment without a route closes a prepared reservation (open)

**Found by** a tester of [the release during a search](release-after-a-search-without-time.md). With two channels it is a regression of that fix.

**Symptom:** One channel had 38.95 free and 9.05 prepared, and another 50.00. A payment of 44.00 failed as `no_route`, or because its payee's channel was full, and closed the reservation.
The vendor had sold 20.00 since the preparation, so the relay's funding limit refused each replacement, and `prepare` too. A payer with one channel also lost its reservation.

**Cause:** `run_stall_check` closes for any search without a lock, whatever that search lacks. A restoration asks only for the whole earlier capacity.

**Not fixed; these options were not tried:** Closing only if a known route has a hop to which the money returns. Restoring the amount that fits.

**Test:** `payment_without_a_route_keeps_the_prepared_reservation` in `tests/wallet/known_issues/searches.rs`, which is expected to panic.
