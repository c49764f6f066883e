# A batch passed its dry run and then failed a row, with one of two kiosks off

**Found by** a tester of the fixes to quotes. It was a regression of [an earlier fix](unreachable-money-in-the-policy.md); before that, the dry run failed too.

**Symptom:** The payer had 38.95 free and 9.05 prepared through one kiosk, and 50.00 with another that was off. `pay-all` of two rows of 22.00 passed its dry run, and one row failed with `no_liquidity`.

**Cause:** Each row alone was below the balance in reach, so neither closed the reservation. A failed search got a second release only for `InsufficientFunds`, which the router does not report while it counts the absent kiosk's channel.

**Fix:** `handle_failed_search` also takes the second release after `NoLiquidity` and `HopFailed`, if the channels in reach hold less than the missing amount and the payment has time left.

**Rejected, without a trial:** adding the amounts of running searches to each new payment. A long search for an absent payee would then make unrelated payments close prepared reservations.

**Test:** `batch_takes_prepared_money_beside_a_channel_out_of_reach` in `tests/wallet/reachable_funds.rs`.

**Cost:** The row is paid only after its first search has failed, which can take half of its timeout. The batch above took 14.7 s.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
