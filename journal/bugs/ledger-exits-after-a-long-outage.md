# The ledger exited after ten days without power (R7b)

**Found by** a tester of the ledger's tools.

**Symptom.** After ten days the replicas refused to start without `--accept-clock-jump`, which the service unit lacks. With it, they exited when their clocks were set, or at the next election.

**Cause.** A leader compared its own clock with the stored time, and exited above 7 days. It asked the majority only at its election, so a lag lasted for the whole term, and the option ended with the first commit.

**Fix.** The clock follows one reference, the majority's time, which the leader reads every second. It steps to it up to 14 days. During a run it takes only steps of over 2 hours:
each is a downtime and postpones the disputes, while smaller ones could add up unrecorded. Beyond 14 days the ledger serves at its own time, marks that as a lower bound, and warns.
A recovery takes the age of the lost locks from its start time, so it cannot end in that state, and the accepted step moves its start. With an unset clock the time runs at full speed.
The unit no longer waits for `time-sync.target`.

**Rejected.** Following any step: the time never goes back, so one clock in 2037 would stop payments between nodes that have synced and those that have not.
14 days is the largest limit within the nodes' tolerance of 15. Stepping down over a doubtful clock: every successor would have the same doubt.

**Cost.** A wrong step of up to 14 days at a single replica or a majority now moves the time at once, as only a restart did before. It is worked off at half speed.

**Still open.** Nodes with unset clocks refuse correct dates after 47 days without a sync. A wider range only moves that limit, and lets a dishonest payer [freeze funds for longer](unset-relays-refuse-correct-dates.md).

**Tests.** `tests/replication/outages.rs`, the unit tests in `crates/ledger-server/src/clock.rs`, and `recovery_of_a_very_old_database_ends_only_at_the_true_time`.
