# A split does not take prepared money beside a route that carries a part

**Found by** a tester of [the fix for channels without a route](second-channel-without-a-route.md).

**Symptom:** One channel has 38.95 free and 9.05 prepared. Another has 50.00, of which 10.00 reaches the payee. 54.00 fails with `no_liquidity` until the user closes the reservation.

**Cause:** The release counts the second channel either whole, and needs nothing, or as empty, and finds 48.00 too little.

**Tried, and worse than the bug:** Closing every reservation whenever the first hops fall short. The test's payment then succeeded. But so large a payment that no close could cover it
now closed the reservation before it failed, and the relay [may refuse to reopen it](close-for-a-payment-without-a-route.md). Doing so only in `run_stall_check` did not pay.

**Not tried:** Having the router report its shortfall and the own channels that it has filled. The quotes of a batch would have to add up their shortfalls, or fail rows that the batch then pays.

**Test:** `split_takes_prepared_money_beside_a_route_that_carries_a_part` in `tests/wallet/known_issues/prepared_funds.rs`, which is expected to panic.

**Since then:** [One funding plan](../decisions/one-funding-plan.md) has fixed it, and the test passes.
