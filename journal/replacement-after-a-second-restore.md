# The replacement of a void channel stays void after a second restore

**Found by** a tester of the fixes for a restored ledger.

**Symptom.** A payment of 20.00 on it is missing, although both accounts hold their deposits.

**Cause.** A reopening skips no generation, and a certificate does not show that the pair had agreed to skip one.

**Open.** No fix was attempted. The ledger could certify the previous funded generation. Requests of both ends alone do not suffice: they also ask while an earlier channel with payments awaits its deposit.

**Expected to fail:** `replacement_of_a_void_channel_returns_after_a_second_restore` in `tests/wallet/known_issues/old_ledger.rs`.
