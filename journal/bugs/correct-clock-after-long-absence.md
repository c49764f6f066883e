# A correct clock was rejected two months after the last ledger visit

**Found by** a tester of the ledger's tools. Homes were set up 66 days before an outage, and only the kiosk had visited the ledger since. Every clock was
right, and every payment failed with `clock`.

**Cause.** A node distrusts a wall clock more than 45 days after its last signed time, and then takes its peers' median. That median is clamped to the same
45 days, so hearing the right time from a peer made the node's own time wrong. From day 60 on, the error exceeded the tolerance of L5.

**Fix.** A wall clock beyond the bound counts if the peers' median is within the tolerance of it. The failure's remedy also names a ledger visit.

Rejected: removing the clamp. One dishonest peer could then give any date to a node that boots at 1970. So a node whose clock is wrong *and* whose last
visit is over 60 days old still cannot pay, until one of the two is corrected.

Without a signed time, no rule does better. Take a node that boots at 1970, whose only peer says that 66 days have passed. In one run that is true, and the node must use the date to pay.
In another, one day has passed and the peer lies: a lock with that date could be held 65 days beyond its bound. The node sees the same in both.
A peer that has visited the ledger could prove the date, but only with a new statement that the ledger signs and nodes store. That was not built.

**Test.** `clocks::correct_clock_pays_long_after_the_last_ledger_visit`. **Cost.** None: a node without peers' readings already used such a wall clock.

**Expected to fail:** `clock::node_with_a_reset_clock_pays_after_66_days_without_the_ledger` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
