# `pay --all` fails while one of two relays is off (open)

**Found by** a tester of [the quote of `pay --all`](short-timeout-of-pay-all.md). Release 0.3 has it too.

**Symptom:** Two kiosks each carried 50.00 to the payee. 8, 20 and 45 s after one had stopped, `pay --all` failed as `timeout` and advised checking the payee's device. A payment of 50.00 then succeeded.

**Cause, from the code:** `divide_amount` waits for a report on every route of its flow. A silent route is penalized but keeps its capacity, so the maximum flow always includes it.

**Not fixed; this option was not tried:** Giving a route with an overdue probe no capacity in a maximum quote.

**Test:** `payment_of_all_uses_the_live_route_after_a_relay_stops` in `tests/wallet/known_issues/searches.rs`, which is expected to panic.
