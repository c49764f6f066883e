# An upgraded payee could propose in its first visit after a restore

**Found by** a tester of [the check of that visit](proposal-in-the-first-visit.md), on real processes. A code review found the second cause.

**Symptom.** A payee receives 20.00 under release 0.3, and the channel closes. The ledger is restored to before its opening.
The upgraded payee's first visit is `channel open` with the same peer, which succeeds without a warning. Once the payer runs `channel accept`, the 20.00 are lost.

**Causes.** The ledger rejected the proposal only if the visit had a revision, and release 0.3 stored none.
Also, a node checked for a void channel only when the command arrived. If the first visit was running then, the proposal went out in the second, with a current revision.

**Fix.** After an accepted loss, the ledger also rejects actions on proposals in a visit without a revision. A key without an account is exempt: it stores no revision, so it could never accept or decline.
A node checks each waiting proposal again after every visit.

**Cost.** At a ledger that has ever accepted a loss, a command on a proposal must be repeated if it is the first visit of a new, upgraded or wiped store. The visit at the boot usually precedes it.

**Tests.** `payee_without_a_revision_cannot_propose_in_its_first_visit_after_a_restore` and `proposal_that_waits_for_the_first_visit_after_a_restore_fails` in `tests/wallet/void_proposals.rs`.
The first deletes the stored revision, and does not run release 0.3.
