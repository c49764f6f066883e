# A future time in `--accept-lost-revision` was clamped

**Found by** a code review.

**Symptom.** The ledger started with a mistyped TIME in `NUMBER@TIME`. Left in a service file, it would also have covered a later restore of the same backup.

**Cause.** The value was silently limited to the time of each start.

**Fix.** The ledger refuses it before it changes anything, as it does for `--accept-restore`.

**Cost.** If the clock went back since the error named the value, the operator needs a new one.

**Test.** `old_ledger::future_time_of_a_lost_revision_is_refused`.
