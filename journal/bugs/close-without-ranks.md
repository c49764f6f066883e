# An upgrade during a close marked an intact history as lost

**Found by** a tester of storage and upgrades.

**Symptom.** A channel closed under release 0.2 while one end was off. After the upgrade that end reported `history: lost` for good, its unpaid
invoices were `unknown`, and batches and refunds needed `--force`.

**Cause.** A node compares its store with the ranks of the states that were submitted in a close (S10). Earlier ledgers kept no ranks, and their absence counted as a proven loss.

**Fix.** Without ranks, the node computes its payout from each state that its store can have led to, with the ledger's decisions on the locks.
The store is complete if one gives the outcome to the cent, with the same open locks. A home that is known to be restored must also hold the final state.

**Rejected.** Waiting for the peer: a closed channel never resumes, so the answer would stay open for ever. Accepting only a final state: that misses every forced close.

**Cost.** For such a close, a rollback that the node cannot detect passes as complete if the lost payments cancel out exactly. The old record holds nothing more to compare.
A home that release 0.3 has already marked keeps its mark.

**Tests.** `tests/wallet/upgraded_close.rs`, and `upgrade.rs` of the conformance tests, which closes at every step of a payment with an intact and an old store, and shows the case under Cost.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
