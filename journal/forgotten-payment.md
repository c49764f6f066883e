# Open: a payment whose payer and payee have both lost their disks

**Found by** a review of the documented limits.

**Symptom.** A repeat of the saved payment answers `unknown`. It does not pay again.

**No fix exists** without another copy. Only the two ends store a payment's id, and a channel's state keeps just the balances once its lock is dropped.
The surviving data is thus the same as after a payment with another id. [The rules for lost history](lost-history.md) describe what was tried.

**Expected to fail:** `history::repeat_is_saved_although_payer_and_payee_have_lost_their_disks` in `lab/conformance`.
