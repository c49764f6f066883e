# One replica's wrong clock moved the ledger's time (R7b)

**Found by** a tester of the replication.

**Cause.** A new leader stepped to its own system clock, as a single ledger does at a start.

**Fix.** It asks the voters for their system clocks, and steps at most to the latest time that a majority has reached. It stops waiting once a majority agrees with its own within 5 s, so a failover gains one round trip.
A leader whose unset clock is set later repeats that, instead of stepping by itself.

**Rejected.** Continuing from the last applied time with the monotonic clock needs no message. But a replica that has just booted has no such reading, and that is when its clock is most likely wrong.

**Cost.** If only two of three replicas run and one is behind, the ledger's time stays behind until a later election. That shortens no deadline, and views mark a lag of over an hour.

**Test.** `election_of_a_replica_whose_clock_is_ahead_keeps_the_ledgers_time`.
