# The account of a restored or outdated wallet is only an estimate

**Found by** testers of the fixes to "You own". **Open: no exact figure exists without the ledger.** The figure is marked as estimated until the wallet's next visit.

Each pair of executions leaves the wallet and its peers in the same state, with different amounts owned. So any figure is wrong in one of the two.

**A payout.** A channel closes and pays out 100.00. The wallet is then restored from its phrase.

1. The money stays in the account.
2. Before the restore, the operator pays it out with `ledger withdraw`. Only the ledger records that.

The wallet counts no payout of a channel that it does not know, which is too low in 1. It counts what a known refill has left of a reported payout, which is too high in 2.

**A roster of release 0.3.** The wallet knows of 50.00 in its account. A peer reports a channel in which the wallet has 30.00.

1. A roster opened it with new money. The wallet owns 80.00.
2. The wallet opened it from its account, and has booted from an earlier disk image. It owns 50.00.

Release 0.3 signed the same certificate in both. The wallet shows the lower figure. [Later rosters](deposit-that-left-no-known-balance.md) mark theirs.

**Rejected.** Putting the account's balance in the outcome that a peer passes on. It helps only if that peer reaches the ledger, and only beside a close.

**Tests.** `known_issues/owned.rs` in `tests/wallet`. The roster's test builds the same state with an unmarked certificate, and does not run release 0.3.
