# `pay --all` failed while one of two relays was off

**Found by** a tester of [the quote of `pay --all`](short-timeout-of-pay-all.md). Release 0.3 has it too.

**Symptom:** Two kiosks each carried 50.00 to the payee. 8, 20 and 45 s after one had stopped, `pay --all` failed as `timeout` and advised checking the payee's device. A payment of 50.00 then succeeded.

**Cause:** `divide_amount` waits for a report on every route of its flow. A silent route is penalized but keeps its capacity, so the maximum flow always includes it.

**Fix:** A quote that is about to time out divides its amount among the hops that have reported. That happens after 5 s without a report, or seven eighths of its time.

**Rejected, without a trial:** Dropping a route as soon as its probe is overdue, which would send less than all beside a route that is merely slow.

**A wrong first version** gave an unreported hop the balance zero, and then added the money of a closing reservation to it. A quote passed through a stopped relay, which
`close_of_the_last_hop_ends_a_reservation_without_the_ledger` showed.

**Test:** `payment_of_all_uses_the_live_route_after_a_relay_stops` in `tests/wallet/second_channel.rs`.

**Cost:** Such a quote takes 5 to 7 s. `pay --all` leaves the money of a route that is slower than that.
