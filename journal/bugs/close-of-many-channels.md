# Closing 4,096 channels stalled a kiosk

**Found by** a tester of the core. `channel close --all` had closed about 2,300 channels after 120 s of the node's CPU time.

**Cause.** After each visit, every closing channel searched the locks of all other channels for one that continues on it.

**Fix.** The next hops of those locks are collected once per visit. All 4,096 closes then took 7.6 s of CPU time in a development build. Visiting less often
was rejected, since each visit would still block the node.

**Test.** `tests/wallet/many_closes.rs` compares the CPU time of visits with 2,048 closing and with 2,048 open channels. The ratio was 1.0 with the fix and 3.8 without it. **Cost.** None.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
