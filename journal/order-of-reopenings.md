# A later lost channel takes the deposit of an earlier one

**Found by** a tester of the fixes for a restored ledger.

**Symptom.** A payment of 20.00 on the earlier channel is missing until the operator credits the payer.

**Cause.** Reopenings are ordered only within a pair, and otherwise follow the visits.

**Open.** No fix was attempted. Certificates could count the openings of each account, or a closed channel could return by its net amount.

**Expected to fail:** `lost_channels_that_used_one_deposit_in_turn_both_return` in `tests/wallet/known_issues/old_ledger.rs`.
