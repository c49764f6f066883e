# An embedded node that had ended answered `interrupted`

**Found by** a tester of the library.

**Symptom.** After a corrupt store had ended the node, every call failed as `interrupted`, which tells an app to repeat it. Only `stop` named the cause.

**Cause.** A call could not tell an executor that was gone before it from one that ended during it.

**Fix.** The node's thread leaves its result behind. A later call gets `unavailable` with that cause.

**Test.** `embedded_node_that_has_ended_names_the_cause_in_every_call`.
