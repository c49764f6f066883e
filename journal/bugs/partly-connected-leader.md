# A partly connected leader blocked the election (R10)

**Found by** a tester of the ledger's tools.

**Symptom.** A leader that accepted no connection kept leading, with `up` at 1 everywhere. Of five replicas, a leader that reached one follower kept a connected majority from voting.
`status` also exited with 0 while two followers could not reach each other.

**Cause.** Heartbeats renew a follower's lease whether or not the leader has a majority, and use only connections that the leader has opened. Nothing tested any other connection.

**Fix.** A leader pauses its heartbeats for 2.4 s after 3 s without a majority, or once a majority reach each other and not the leader.
Each replica probes the others on new connections. `status` commits an entry, waits until each replica has it, and runs the probes.

**Rejected.** A follower that stops acknowledging a leader which it cannot reach: with the third replica dead, it would stop a cluster that serves.
openraft's `quorum_loss_probe_interval` fixes the case of five replicas in 2 s instead of 4, but acts after 0.8 s without an acknowledgement, and cancels a running snapshot. By its documentation, a slow link to the only other replica could so stop the ledger for good.

**Cost.** Each replica opens about two connections a second to each other one. A `status` of a healthy cluster writes a blank entry, and takes 3 s longer if a link is cut.
A leader whose majority returns may stay silent for up to 2.4 s more.

**Tests.** `tests/replication/links.rs`.
