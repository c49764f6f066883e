# Open: an upgraded payee can propose in its first visit after a restore

**Found by** a tester of [the check of that visit](proposal-in-the-first-visit.md), on real processes.

**Symptom.** A payee receives 20.00 under release 0.3, and the channel closes. The ledger is restored to before its opening.
The upgraded payee's first visit is `channel open` with the same peer, which succeeds without a warning. Once the payer runs `channel accept`, the 20.00 are lost.

**Cause.** The ledger rejects the proposal only if the visit has a revision, and release 0.3 stored none.

**Not attempted.** After an accepted loss, the ledger could also reject proposals in a visit without a revision.

**Test.** `known_issues/upgraded_proposals.rs` in `tests/wallet`. It deletes the stored revision, and does not run release 0.3.
