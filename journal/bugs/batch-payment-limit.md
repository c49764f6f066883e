# A payout never ended at the limit of unfinished payments

**Found by:** a tester of the wallet's commands.

**Symptom:** With 4,096 payments recovering toward absent payees, `pay-all` ran on without end, and `pay` was refused too.

**Cause:** The command retried `limit_reached` without a bound, and failures that wait for a payee filled the limit.

**Fix:** Once the node has refused every request for `--timeout`, the remaining rows fail with that cause. For a fresh id, up to
4,096 such failures do not count toward the limit, so `pay` and the page still work.

**Rejected:** A timeout per row: a long list would take that time again for each group of rows.

**Test:** `run_ends_at_the_limit_of_unfinished_payments` in `tests/wallet/agency/faults.rs`.

**Cost:** A node can hold twice as many unfinished payments.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
