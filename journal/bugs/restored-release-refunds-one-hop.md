# A restored release refunded the last hop while the first hop paid

**Found by** a tester of the [fix for lost releases](release-lost-by-a-restore.md), which caused it.

**Symptom.** Both hops of a payment were pending at the ledger. The payee released its lock, and the relay the first hop, while the payer was away. Ledger and payee returned to a backup, and the payee filed the proof.
The payment became `saved`, the relay kept 10.12, and the payee got nothing.

**Cause.** A restored release applies to one hop, and a proof to all. Only a lock's offerer could restore its release, and the payer had not seen it.

**Fix.** The ledger's statement also lists the refunded locks that an account received. Such an element refunds its lock unless the receiver's next hop has paid.
If the receiver offered the same condition on a closed channel, the payout waits for its confirmation of the restore too.

**Rejected**, on paper. Undoing the earlier fix: its bug needs one fault less. Paying the released hop if the hop before it pays: a colluding payer and payee could send two locks with one condition, and the relay would pay both.
Waiting for every receiver: a payee that reaches the ledger only through its peer would wait 30 days.

**Cost.** After a restore, a relay's incoming pending lock waits for that relay's visit, as its outgoing one does. Each refunded lock of a closed channel adds about 35 bytes to its receiver's views.

**Tests.** `lost_filings::relay_keeps_nothing_of_a_lock_that_a_restored_payee_had_released` in `tests/wallet`, and `old_ledger::relays_repeat_their_lost_releases_before_the_payer_pays` in `lab/conformance`.

## Still open

An earlier hop that nobody had released before the restore still pays, and its receiver keeps the amount.
**Expected to fail:** `old_ledger::hops_agree_if_only_the_last_relay_saw_the_lost_release` in `lab/conformance`.
