# A quoted payment failed beside a channel without a route

**Found by** a tester of [the fix for such channels](second-channel-without-a-route.md), which had made the quotes pass.

**Symptom:** An invoice that needed prepared money failed with every `--timeout` from 2 to 6 s. A batch of three rows passed its dry run, and then failed two rows after 29 s.

**Cause:** The second release ran only after the search had given up, and a search may use all of its payment's time.

**Fix:** Every 2 s, or quarter of its time, the payer checks whether a pending payment has no lock while the channels that fund reservations hold too little for it. If the payee and the paths answer an echo request,
it closes what the payment needs. The search keeps running, and is repeated once if it then fails. The checks of a long search become rarer.

**Rejected, without a trial:** Planning for the sum of the pending payments, which would close reservations for a large batch that merely queues for another channel. Ending the search early, which loses slow routes.

**Tests:** `short_payment_takes_prepared_money_beside_a_channel_without_a_route` and `competing_rows_take_prepared_money_beside_a_channel_without_a_route` in `tests/wallet/second_channel.rs`. With a timeout of 30 s the batch's failure depends on a race between its rows: without the fix, 2 of 6 runs failed.
What does not depend on it is that the searches first wait for half of their timeout. So the test also pays with 270 s, and requires the batch to end within 90 s. Without the fix, 8 of 8 runs failed.

**Cost:** With `--timeout 5` the payment took 1.6 s. A route through the other channel that takes over 2 s to find can cause a needless close; the reservation is reopened if its money stays unused.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
