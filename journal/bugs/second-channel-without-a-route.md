# A second channel without a route kept a payment from prepared money

**Found by** a tester, as a lead, and then reproduced on real processes.

**Symptom:** The payer had 38.95 free and 9.05 prepared through one kiosk, and 50.00 with another that had no route to the payee. The quote and the payment of 44.00 failed with `no_liquidity`.

**Cause:** The release counted every channel in reach, whether or not it led to the payee.

**Fix:** After a search fails for liquidity that the payer's own channel may lack, a second release counts only the channels that fund reservations. A quote searches a second time in the same way.

**Rejected, without a trial:** Judging each channel by the routing table before the search. The table lacks the routes that queries find, so that would close reservations needlessly.

**Tests:** `quote_and_payment_take_prepared_money_beside_a_channel_without_a_route` and `batch_takes_prepared_money_beside_a_channel_without_a_route` in `tests/wallet/second_channel.rs`.

**Cost:** The first search of a quote must fail, which took 2 s. A payment [does not wait for that](release-after-a-search-without-time.md). One that fails anyway closes and reopens the reservation.

**Still open:** The channel without a route counts if it funds a reservation too. `payment_takes_prepared_money_beside_a_prepared_channel_without_a_route` in `tests/wallet/known_issues/prepared_funds.rs` is expected to panic.

**Tried, and worse than the bug:** For a search without a lock, not counting a channel that covers the amount alone. That test's payment then succeeded. But the same wallet also closed a reservation
for a payee to which no channel had a route, which it had not done before. The relay [may refuse to reopen it](close-for-a-payment-without-a-route.md), whereas a user can close one by hand.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).

**Since then:** [One funding plan](../decisions/one-funding-plan.md) has replaced this fix, and the open case passes. Its test is in `tests/wallet/payments/second_channel.rs`.
