# An interrupted growth looked complete (R8d)

**Found by** a tester of the ledger's tools.

**Symptom.** The first replica died in the last round trip of `set-replicas`. After its restart `status` exited with 0, but the ledger stopped without that replica.

**Cause.** Raft stayed in the joint configuration, which needs a majority of the old voters too. Only the interrupted call would have left it.

**Fix.** Every leader finishes a joint configuration, and `status` exits with 1 until then.

**Rejected.** Only failing `status`: the change is already decided, so the operator has nothing to add.

**Cost.** None measured. **Test.** `growth::interrupted_growth_ends_by_itself_or_fails_the_status`.
