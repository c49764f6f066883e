# A split does not take prepared money beside a route that carries a part (open)

**Found by** a tester of [the fix for channels without a route](second-channel-without-a-route.md).

**Symptom:** One channel has 38.95 free and 9.05 prepared. Another has 50.00, of which 10.00 reaches the payee. 54.00 fails with `no_liquidity` until the user closes the reservation.

**Cause:** The release counts the second channel either whole, and needs nothing, or as empty, and finds 48.00 too little.

**Not fixed; these options were not tried:** Closing every reservation whenever the first hops fall short would do so for each large payment that fails. A whole fix has the router report how much each own channel can deliver.

**Test:** `split_takes_prepared_money_beside_a_route_that_carries_a_part` in `tests/wallet/known_issues/prepared_funds.rs`, which is expected to panic.
