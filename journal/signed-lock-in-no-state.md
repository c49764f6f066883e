# Open: a signed lock entered no state

**Found by** the fault search: seed 99004799, of the 20,000 from 99000000 at 209344f. It passes at 46c39fa, but injects other faults there.

**Symptom.** `NothingForgotten` reports a lock of 7 cents that was signed and entered neither end's state. No rule on money is violated.

**Cause.** Probably [the checker's reading of loaded states](uncovered-relay-lock.md). It dates the lock by its first mention, which follows the disk loss of its offerer. No fix was attempted.

**Expected to fail:** `signed_lock_enters_a_state` in `lab/sim`. It only replays the seed, so any extra write can hide the bug; a directed test must replace it.
