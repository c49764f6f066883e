# The ledger ignored the wallets' reports after a recovery

**Found by:** a tester of the operator's tools.

**Symptom:** `town check` called a resident ready who had closed her only reservation and synced.

**Cause:** A report counts only with a higher revision number than the stored one, which stops replays. The first sync after a recovery presents a revision of the lost records, whose number the restored ledger reaches only much later.

**Fix:** A revision that the records lack counts as the start of the last recovery. Skipping such a report lost: a single `channel sync` would leave the backup's report in place.

**Cost:** None.

**Tests:** `every_report_after_a_recovery_is_stored_however_many_changes_were_lost`.

**Later find, by a tester of this fix:** After a recovery under release 0.5, the stored reports kept their lost numbers through the upgrade. A stored number above the current revision no longer blocks a report. Clamping at load lost, because a restarted replica would differ from a running one. Test: `stored_report_with_a_number_above_the_current_revision_is_replaced`.
