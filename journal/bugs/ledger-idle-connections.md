# Idle connections made the ledger unreachable

**Found by** a tester of the core.

**Symptom.** With 1,100 connections that sent nothing, visits and the operator's commands timed out.

**Cause.** The ledger serves 512 connections, and gave each 20 s even if no byte arrived.

**Fix.** At that limit, or when its buffers are full, it closes every connection that has not moved 4 KiB within a second.

**Rejected.** Closing the oldest connection for each new one: when a whole town connects at once, honest clients would displace each other before their first byte.

**Cost.** While the ledger is at a limit, a client below 33 kbit/s can be cut off, and repeats its visit. A flood of connections or bytes still needs a firewall.

**Test.** `idle_connections_do_not_block_a_visit`.
