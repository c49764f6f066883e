# The account of a restored or outdated wallet is only an estimate

**Found by** testers of the fixes to "You own". **Open: no exact figure exists without the ledger.** The figure is marked as estimated until the wallet's next visit.

Each pair of executions leaves the wallet and its peers in the same state, with different amounts owned. So any figure is wrong in one of the two.

**A payout.** A channel closes and pays out 100.00. The wallet is then restored from its phrase.

1. The money stays in the account.
2. Before the restore, the operator pays it out with `ledger withdraw`. Only the ledger records that.
3. Before the restore, the wallet spends it on a channel with another peer, which closes without a successor. With that peer away, the wallet hears the same as in 1.

The wallet counts no payout of a channel that it does not know, which is too low in 1. It counts what a known refill has left of a reported payout, which is too high in 2 and 3.

**A roster of release 0.3.** The wallet knows of 50.00 in its account. A peer reports a channel in which the wallet has 30.00.

1. A roster opened it with new money. The wallet owns 80.00.
2. The wallet opened it from its account, and has booted from an earlier disk image. It owns 50.00.

Release 0.3 signed the same certificate in both. The wallet shows the lower figure. [Later rosters](deposit-that-left-no-known-balance.md) mark theirs.

**Rejected.** Putting the account's balance in the outcome that a peer passes on. It helps only if that peer reaches the ledger, and only beside a close.

**Tests**, all expected to fail, in `tests/wallet/known_issues/owned.rs`:

- `restored_wallet_owns_a_payout_from_before_the_restore` (1)
- `restored_wallet_does_not_own_a_withdrawn_payout` (2)
- `restored_wallet_does_not_own_a_payout_that_it_spent_on_a_channel_without_a_successor` (3). Its other peer is in reach, but [reports no closed channel](estimate-after-two-refills.md).
- `unmarked_channel_with_new_money_takes_nothing_from_the_account` builds the roster's state with an unmarked certificate, and does not run release 0.3.

`old_home_counts_the_payout_of_a_close_that_it_has_not_seen` in `tests/wallet/owned.rs` has [its own proof](owned-money-from-one-source.md).
