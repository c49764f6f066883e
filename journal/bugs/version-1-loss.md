# A home that lost its store under 0.1 called its history complete

**Found by** a tester of the clients, on real processes. After the upgrade, `status` answered `not_found` for a saved payment.

**Cause.** Format 1 had no record of a loss, and the migration took its absence for an intact store.

**Fix.** The migration records a loss if a payment has a receipt but no commit, or if the history does not explain the stored channel balances. In mid-payment an intact store's two sums differ too,
so each lock that only one of them may show yet widens the accepted range by its amount, in that direction.

**Rejected.** Marking every store of 0.1: intact wallets could never deny a payment again. The exact sum of `history --csv`: it marks intact stores in mid-payment.
Counting payouts: the ledger may have paid out an older state that the peer submitted.

**Limit.** A loss stays unnoticed if its payments sum to zero or to less than the locks in flight, if they were all on a channel that closed without resuming, or if 0.2 or 0.3 has migrated the home already.
`tests/wallet/known_issues/upgrades.rs` shows the first case.

**Why the first case stays, by reading.** Compare a wallet that paid and received equal amounts before it lost its store with an intact one whose locks on that channel were all released.
The balances are equal, and neither history has a payment. Released locks raise the state's version too, so that proves nothing, and format 1 has no record of the loss.
Once the state holds no receipt, the migration must treat both alike, and marking both is the rejected option.

**Tests.** `home_that_lost_its_store_under_version_1_denies_no_payment` and `homes_of_version_1_open_whole` in `tests/wallet/compatibility.rs`. In a separate run, 250 copies of intact homes were taken from
two towns of 0.1, 240 of them under load with kills and forced closes. The migration marked none.

**Cost.** The migration reads the history once more.
