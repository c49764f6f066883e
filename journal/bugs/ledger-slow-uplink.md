# A large visit never crossed a slow uplink

**Found by** a tester of the core.

**Symptom.** At 64 kbit/s, a node that closed a channel with 750 reservations failed every later visit.

**Cause.** The ledger allowed 20 s for a whole request and the client 30 s, however steadily it arrived.

**Fix.** The ledger allows 20 s for each 4 KiB, in both directions. The client adds a second for each 2,000 bytes of its request, since it cannot see when its buffers drain.

**Rejected.** Smaller visits after a failure: one submission can have megabytes, and cannot be split.

**Cost.** A client with a large request takes that much longer to give up on a ledger that accepts the connection and hangs.

**Test.** `request_that_arrives_steadily_may_outlast_the_transfer_timeout`.
