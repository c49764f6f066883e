# A recovery command that took effect exited with 1

**Found by** a tester of the replication, by reading.

**Cause.** After a failover the client delivers a command again. The first delivery had decided the item, so the second found none that was held.

**Fix.** `adopt` and `reject` succeed without a change if the statement is decided and the records already agree with the command.
Test: `recovery::repeated_decision_of_a_statement_succeeds_and_the_opposite_one_fails`.

`resume-locks` and `end-lock` skip a lock that has that decision, and `assign` a channel that has those payouts.
Test: `recovery::repeated_decision_of_a_held_lock_succeeds_and_the_opposite_one_fails`.
