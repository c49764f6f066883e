# A leader without a majority kept the cluster down

**Found by** a tester of the replication, who read that a request at the leader has no timeout. Both followers were killed, 600 requests went to the leader,
and the followers were started again. After 70 s they had not caught up, and the leader answered no `ledger status`.

**Cause.** openraft keeps a leader that has lost its majority, and a commit from before that loss never ends. Every later request waited behind it and kept its connection.
At 512 the leader accepted no more, also from the replicas that needed its position (R4). The limit on waiting requests covered only a replica that does not lead.

**Fix.** A leader stops serving after 5 s without a majority's acknowledgment (R6a). Its requests then wait and fail as on any replica without a leader.

**Test.** `faults::leader_without_a_majority_fails_its_requests_and_serves_again_with_one`.
