# A rebooted relay froze locks until it reached the ledger

**Found by** testers of the protocol and of storage; a tester of the core added the case of a funding lock.

**Symptom.** A lock that a relay first saw in a resume stayed open with every node in contact, if its next channel was closed, or if the relay's channel list lacked an earlier
channel with that peer. Only a ledger visit freed it.

**Cause.** Every boot counts as one from an old disk, so a relay releases a recovered lock only once no forward can exist on any channel with the next node. For a channel that it
did not know, or that might follow a closed one, only the ledger could say so. The models missed it because they heal a network with ledger visits.

**Fix.** A peer answers a channel query with a summary: its closed generations, the newest certificate, and a 4-byte fingerprint of each lock of the asker on those channels. It is
bound to the asker's boot nonce, which the query now carries. A relay, a funder and a payee all use it in place of the ledger's list. A lock whose fingerprint is listed still waits
for the ledger, which holds its forward.

A false summary cannot harm an intact store, which shows every lock that the node signed. It harms an old one only where the peer lies or has lost its disk too, and either already
loses the channel. Two ends that both know their lists to be restored wait for the ledger.

**Rejected.** Taking the closed listings from the peer would put unsigned payouts into the history. Dating a lock after the newest channel's resume misses the locks of the first resume.

**Tests.** `tests/wallet/stuck_locks.rs`, and `lab/conformance/tests/conformance/absence.rs`, which also shows that a pending forward is kept.

**Cost.** One more message after a query, and a new version of the query.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
