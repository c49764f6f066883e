# Two restores in the same second lose a release

**Found by** a tester of the [fix for lost releases](release-lost-by-a-restore.md), and repeated on real processes by another. Open.

**Symptom.** A payee released a pending lock at the ledger, and the relay refunded the payer. The ledger was restored to before the release, the relay visited, and the ledger was restored again within the same second.
The payee, restored too, filed the proof. The payment became `saved`, the payer paid nothing, and the relay lost 10.00. With 3 s between the restores, the payment failed and nobody lost money.
Before that fix, one restore was enough.

**Cause.** A restore is identified by its time in seconds. The relay's first visit after the second restore confirms the time of the first, which the ledger takes for the second.
The lock pays before the relay has seen that its release is missing again.

**Not tried.** Identifying a restore by a random value. It changes the ledger's records and messages, and only a script restores that fast.

**Expected to fail:** `old_ledger::release_survives_two_restores_in_the_same_second` in `lab/conformance`. Its control is `release_survives_two_restores_one_second_apart`.
