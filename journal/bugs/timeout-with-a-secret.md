# A lock timed out although its secret had arrived (P11, L8)

**Found by** the random executions of `mixed-ledger-faults`, seed 1010. It was not run on real processes.

**Symptom.** With no fault at all, a committed payment failed although its secret arrived within the grace period.

**Cause.** The secret waited because the ledger lacked the consent that had frozen its channel, and the lock's timeout kept running.

**Fix.** The timeouts of a commit's locks stop while it waits only for a consent, and run again if the payee then does not take it.
They keep running while it waits for a fence, since that peer may never return.

**Cost.** The other parts of a split payment now wait until an end of the frozen channel reaches the ledger. Before, they were refunded after the grace period.
That was already past the lock bound, and failed a committed payment too.

**Test.** `lock_whose_secret_waits_for_a_consent_does_not_time_out` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
