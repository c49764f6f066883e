# Open: a batch pays again under a mistyped name

**Found by** a review of the documented limits.

**Symptom.** A list that was paid as `Week 1` pays again as `Weak 1` two days later.

**Cause.** The name identifies a batch, and the check for equal payments covers 24 hours. After that, the request is the same as that of the next regular payout.

**Not fixed.** [Other identifiers](batch-payments.md) and [a check without a time limit](age-without-wall-clock.md) were rejected as worse.

**Expected to fail:** `agency::rerun_under_a_mistyped_name_pays_nothing_two_days_later`.
