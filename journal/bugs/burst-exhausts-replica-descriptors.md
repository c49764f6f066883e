# A burst of requests ended replicas

**Found by** a tester of the ledger's tools.

**Symptom.** At a limit of 1,024 open files, 2,400 requests at once ended two of three replicas with "Too many open files".

**Cause.** Only clients' connections were counted. A follower opened one more for each request that it forwarded, and the metrics server had no limit. The next sync of the data directory then failed.

**Fix.** A replica raises its soft limit, and divides the result among clients, outgoing and incoming forwarding, and a reserve. A peer's connection counts as a client's until its first request is answered.
A forwarding connection beyond the leader's share is closed after that request, so replicas may have unequal limits. The metrics serve 16 connections for 2 s each.

**Rejected.** Only raising the soft limit: `ulimit -n` sets the hard one too.

**Cost.** At a hard limit of 1,024, a follower forwards 48 requests at once instead of 512. From 4,736 on nothing changes.

**Tests.** `tests/replication/bursts.rs`, with 6,300 wallets at once.
