# A close that the ledger had lost was never repeated

**Found by** a tester of the fix for [old databases](old-ledger-database.md).

**Symptom.** After `--accept-lost-revision`, both wallets showed their payouts while the ledger held the whole deposit in an open channel. No command closed it.

**Cause.** A node took every local outcome that was ahead of a view for one that had overtaken the answer (L9). It kept that outcome, and added its payout to the account.

**Fix.** Only an outcome that arrives during a visit can overtake its answer. If the view is behind what the node knew when it signed the visit, by stage or by payouts,
the node takes the view's listing. The channel stays frozen, and both ends submit their states again.

**Rejected.** Presenting the signed outcome to the ledger: a node keeps no signature of it.

**Cost.** The locks of that close are decided again ([as before](repeated-close-changed-a-decision.md)). The running deadlines [are postponed](deadline-in-a-lost-period.md) for that.

**Test.** `old_ledger::forgotten_close_is_repeated`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
