# A payment without a route closed a prepared reservation

**Found by** a tester of [the release during a search](release-after-a-search-without-time.md). With two channels it is a regression of that fix.

**Symptom:** One channel had 38.95 free and 9.05 prepared, and another 50.00. A payment of 44.00 failed as `no_route`, or because its payee's channel was full, and closed the reservation.
The vendor had sold 20.00 since the preparation, so the relay's funding limit refused each replacement, and `prepare` too. A payer with one channel also lost its reservation.

**Cause:** `run_stall_check` closed for any search without a lock, whatever that search lacked. A restoration asks only for the whole earlier capacity.

**Fix:** It closes nothing while the search knows no channel of the payee, or while all channels of an invoice's payee hold too little. It still does if the reservation's path includes the payee,
or if a recent quote has found routes.

**Rejected, without a trial:** Closing only if a known route starts at the reservation's first hop. A query names only the payer's channels that cover the amount, so that route can stay unknown until after the close.

**Tests:** `payment_without_a_route_keeps_the_prepared_reservation` and `payment_to_a_full_channel_keeps_the_prepared_reservation` in `tests/wallet/second_channel.rs`.

**Cost:** If the payee has gained room since its invoice and no table says so, a payment without a quote can fail as `no_liquidity`.

**Still open:** A payment that no channel in reach covers closes reservations before its search, as one with a single channel does. So does one whose payee has room, but no route.
A tester showed that a payment to an address also closes one for a full payee, which the docs had denied: only an invoice's payee counts as full.
Restoring the amount that fits was not tried. `payment_over_one_channel_keeps_the_prepared_reservation_if_it_fails` in `tests/wallet/known_issues/prepared_funds.rs` is expected to panic.

**Since then:** [One funding plan](../decisions/one-funding-plan.md) has replaced this fix, and the open case passes. Its test is in `tests/wallet/payments/second_channel.rs`.
