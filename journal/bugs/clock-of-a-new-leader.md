# One replica's wrong clock moved the ledger's time (R7b)

**Found by** a tester of the replication.

**Cause.** A new leader stepped to its own system clock, as a single ledger does at a start.

**Fix.** It asks the voters for their system clocks, and steps at most to the latest time that a majority has reached. It stops waiting once a majority agrees with its own within 5 s, so a failover gains one round trip.
A leader whose unset clock is set later repeats that, instead of stepping by itself.

**Rejected.** Continuing from the last applied time with the monotonic clock needs no message. But a replica that has just booted has no such reading, and that is when its clock is most likely wrong.

**Cost.** If only two of three replicas run and one is behind, the ledger's time stays behind until a later election. That shortens no deadline, and views mark a lag of over an hour.

**Test.** `election_of_a_replica_whose_clock_is_ahead_keeps_the_ledgers_time`.

## The leader stopped because of that lag

**Found by** a code review. After an outage of 8 days, one of three replicas is dead and one has an unset clock. The third starts with `--accept-clock-jump`, and R7b keeps the ledger at its stored time.
The check of each batch then saw a system clock 8 days ahead, and stopped the leader at its first request, which left no majority.

**Fix.** The check leaves out the lead that the start has accepted. A further jump of 7 days still stops the leader.
Test: `two_of_three_replicas_serve_after_a_long_outage_although_one_clock_is_unset`.
