# A restored ledger paid out an old state that had been answered

**Found by** a code review of [repeated closes](forgotten-close.md), and then reproduced on real processes.

**Symptom.** A payer closed with an old state. The ledger was backed up on day 29, and the payee answered and was paid. On day 32 the operator accepted that backup, and the ledger at once paid out the old state, which reversed a saved 10.00.

**Cause.** The three lost days counted toward the window like any short [downtime](ledger-downtime.md). Claim expiries have the same rule, so a proof or claim could come too late the second time.

**Fix.** When the ledger starts on a copy, or the operator accepts a loss, it stores the time since its last commit as a lost period. Each deadline that was running at its start lasts until at least 30 days after its end.

**Rejected.** Adding only the period's length: a node that has answered has no reason to return soon.

**Cost.** After a restore or a move of the directory, a payout or refund that waits for an absent node can come up to 30 days later.

**Not covered.** A [disk image](copied-ledger-directory.md#no-rule-detects-a-disk-image) ends the disputes that are due before anything exposes it.

**Test.** `old_ledger::answer_to_a_close_is_repeated_although_its_window_ended_before_the_restore`.

## A lock that expired in the lost period

It is pending again. If its proof was kept from the ledger for all 90 days and arrives now, it is paid, although the relay has refunded the hop before.

With today's requests the ledger cannot avoid a wrong answer. In execution A the receiver filed the proof in the lost period, in time, and must be paid. In B it filed nothing, and the lock
must stay refunded. In both it sends the proof to the same restored records, while the offerer has not visited since the backup. Refusing in both would cost a relay that kept every rule.

| not built | why |
| --- | --- |
| The relay waits for the next hop before it repeats a refund | The loss moves to the hop before, or to a payer that has seen the refund. |
| The ledger signs a receipt for each filing, and accepts a late proof only with one | This tells A from B, but every node would have to store its receipts, and a lost disk would lose them. |

**Expected to fail:** `old_ledger::lock_that_expired_before_a_restore_costs_the_relay_nothing` in `lab/conformance`.
