# A wallet restored after two refills counted spent money

**Found by** a tester of [the fix for one refill](payout-before-a-refill.md), which caused it.

**Symptom.** With 10.00, the wallet showed an estimated 30.00 until its next ledger visit.

**Cause.** No peer reports the middle channel, so the first channel's payout counted as unspent. So did the balance in an old channel list, and a payout whose only successor had closed too.

**Fix.** A channel is *missing* if a peer reports the next generation, or if the ledger's outcome of the previous one says that it is not the newest. Its deposit is unknown,
so neither the last known balance nor an earlier payout with that peer counts. What the ledger adds to a payout later does count, since a deposit would take this node's own visit.

**Rejected.** Having the peer report every closed channel. Each would show as closing, and hold up answers, until that peer reached the ledger.

**Cost.** One small record for each such outcome, until the next visit. The estimate is too low by what the missing deposit left in the account ([why](estimate-without-the-ledger.md)).

**Tests.** `wallet_restored_after_two_refills_counts_no_spent_money` and `wallet_restored_after_the_close_of_its_refilled_channel_counts_no_spent_money` in `tests/wallet`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
