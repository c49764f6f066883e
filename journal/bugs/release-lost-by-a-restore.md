# A lock paid although its receiver had released it before a restore

**Found by** a code review, and reproduced in `lab/conformance`.

**Symptom.** A payee released a pending lock at the ledger, and the relay refunded the previous hop. The ledger was restored to before the release, the payee filed the proof, and the relay lost the amount.
A beneficiary that had ended a funding lock with a claim of 2 cents likewise got 4.

**Cause.** Only an honest receiver repeated its release. The ledger's statement of expired locks omitted released ones.

**Fix.** That statement also lists each lock that the account offered and that was refunded or ended, by channel and index. The offerer returns it, with the claim of each ended funding lock,
and the ledger decides those locks as before, also in a later close. The receiver could file first, so after a lost revision a pending lock pays only once its offerer has confirmed the restore in a visit, or after 30 days.
A copy waits in the same way until the operator accepts it, since it may prove to be old.

**Rejected.** Waiting 30 days for every pending lock. Paying nothing above the ended total without the offerer's claim: a higher claim displaces the filed one, and an honest relay would lose its payout.
The first attempt applied an end only to a closed channel. A repeated dispute ends together with the 30 days, so the higher claim was paid first.

**Cost.** After such a restore, the payout of a pending lock waits for its offerer's visit, for up to 30 days, and each node makes one more visit. If the ledger restarts meanwhile, the rest of a funding lock that was ended
during the wait returns only after its receiver's next boot or at its claim expiry. Each refunded or ended lock of a closed channel adds about 35 bytes to its offerer's views.

**Tests.** `lock_that_was_released_before_a_restore_costs_the_relay_nothing`, `funding_lock_that_was_ended_before_a_restore_pays_no_higher_claim` and
`pending_lock_pays_after_a_restore_once_its_offerer_has_visited_or_30_days_have_passed` in `old_ledger.rs` of `lab/conformance`.

## Still open

The offerer has no statement if it has lost its store, or has learned of the release only from the outcome that its peer passed on.
**Expected to fail:** `lock_that_was_released_before_a_restore_costs_a_wiped_relay_nothing` and `release_that_only_the_peer_passed_on_before_a_restore_costs_the_relay_nothing`, in the same file.
