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

## The option stayed armed, and steps added up

**Found by** a tester of this fix.

**Symptom.** A ledger that had started with `--accept-clock-jump` followed a clock that was 400 days ahead for seconds, at any later time. The wallets then closed every channel with a reservation.
Without the option, six steps of 13 days moved the time by 78 days.

**Cause.** Only a step of over 14 days used the option up, and each term armed it again. The limit applied to each step alone. The test that forbade the first had been inverted.

**Fix.** `StepLimit` belongs to the process. The option confirms one clock: the system clock at the start, or its first setting if it was unset, advanced by the boot time.
Any other step must stay within 14 days of the ledger's time at the first term of the process, advanced in the same way.

**Rejected.** A flag that the first term clears: a follower's first term may come months later. A counter of the steps: it would also count the downtimes during which this process ran, which its boot time proves.

**Cost.** A machine that boots with a saved time after more than 14 days needs the restart with the option after its clock is set. So does a leader whose own clock is wrong.
Each restart, and each replica's first term, has a new limit of 14 days.

**Tests.** `option_covers_no_` and the tests of the limit, in `clock.rs` and `tests/wallet/payments/clocks.rs`.

## A leader behind a slow link never served

**Found by** the same tester. With a round trip of 0.9 s between the followers, `status` exited with 0, and nothing committed after the leader's death.

**Cause.** There were two. The new leader allowed 1 s for a clock, including a new connection, and each timeout dropped the connections, while the probes of `status` allow 3 s.
And Raft refuses every write unless a majority has acknowledged a message of the last 0.8 s, which no probe tested.

**Fix.** The leader waits as long as a probe until it has the clocks of a majority, and 1 s only for further ones. `status` exits with 1 if a round trip stays above 400 ms for 4 s.

**Rejected.** A longer election timeout would slow every failover, for links that the guide advises against.

**Cost.** `status` also fails between 400 and about 800 ms, where a failover is slow but can succeed.

**Tests.** `followers_with_a_slow_link_that_passes_the_status_serve_without_the_leader` and `status_reports_a_round_trip_between_the_followers_with_which_neither_can_lead`.

**A second tester** found that elections renewed the limit of 14 days, since a process took the steps of other leaders for a confirmed jump. It now counts them, so after another leader's confirmed jump, a process that had led before takes no step until its restart.
A right clock also counted as unset while the ledger was a day ahead, which kept the option armed; that now takes a lag of 14 days. One fast clock at the leader still makes the ledger ignore the option, which is an open bug.
