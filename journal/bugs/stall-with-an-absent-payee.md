# A node stalled with thousands of payments to one absent payee

**Found by** a rare failure of `run_ends_at_the_limit_of_unfinished_payments` under load.

**Symptom.** With 4,096 unfinished payments the node gave `pay-all` no answer in time, which left a row `running`, and it lost its link to a live peer.

**Cause.** The mesh reports each message that has no route, and each report visited every timer of that receiver. That recurred with each round of repeats.
On a loaded machine the test's node used 25 s of CPU time (dev profile).

**Fix.** At most 32 reports apply to one transmission. A lock that waits for a resume also visited every timer of the peer, and now visits only those that it can move.
In the 10 s after it admits the payments the node runs for 0.22 to 0.24 s instead of 2.8 to 3.2 s (three runs each).

**Rejected.** Skipping a report whose path equals the last one gives no bound, since the estimated delay can change. One report per transmission would ignore a later, longer estimate in ordinary use.

**Cost.** After its 32nd report a message is not postponed further, so it can be repeated earlier than before.

**Tests.** `payments_to_an_absent_payee_cause_no_quadratic_work` compares that CPU time with the admission's: the ratio is 0.3, was 3.4 to 4.2, and may be 2.
The test that failed repeats a run that got no answer only if the node ran for less than 5 s in it.
`each_message_of_a_burst_is_postponed_by_a_bounded_number_of_reports` covers the timers.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
