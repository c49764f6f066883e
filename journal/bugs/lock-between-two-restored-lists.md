# A lock waits for the ledger between two restored channel lists

**Found by** the tester of the [final record](../measurements/final-record.md), in one run.

**Symptom.** In an outage, a restored relay kept the lock of a failed payment for 84 s with all nodes in contact and all its channels open. It released it when the ledger returned. No money was lost.

**Cause.** The relay first saw the lock in a resume, so it must exclude a forward on every channel with the next node, also a closed one. That node had lost its disk too.
`handle_summary` ignores a summary if both lists are restored, [by design](lock-toward-closed-channel.md), but the README did not list that wait.

**Not fixed.** No fix was tried: the code was frozen. Neither end has the closed channel's locks, so a release could cost the relay the amount.

**Expected to fail:** `relay_refunds_a_lock_toward_a_reopened_channel_between_two_restored_lists` in `tests/wallet/known_issues`. If the next node only restarts, the lock is refunded.
