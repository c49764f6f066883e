# A restored ledger paid out an old state that had been answered

**Found by** a code review of [repeated closes](forgotten-close.md), and then reproduced on real processes.

**Symptom.** A payer closed with an old state. The ledger was backed up on day 29, and the payee answered and was paid. On day 32 the operator accepted that backup, and the ledger at once paid out the old state, which reversed a saved 10.00.

**Cause.** The three lost days counted toward the window like any short [downtime](ledger-downtime.md). Claim expiries have the same rule, so a proof or claim could come too late the second time.

**Fix.** When the ledger starts on a copy, or the operator accepts a loss, it stores the time since its last commit as a lost period. Each deadline that was running at its start lasts until at least 30 days after its end.

**Rejected.** Adding only the period's length: a node that has answered has no reason to return soon.

**Cost.** After a restore or a move of the directory, a payout or refund that waits for an absent node can come up to 30 days later.

**Not covered.** A [disk image](copied-ledger-directory.md#no-rule-detects-a-disk-image) ends the disputes that are due before anything exposes it.

**Test.** `old_ledger::answer_to_a_close_is_repeated_although_its_window_ended_before_the_restore`.

A lock that expired in the lost period [stays refunded](lost-expiry.md).
