# A prompt backup of 0.3 passed for an upgrade

**Found by** a tester of the fixes for a restored ledger.

**Symptom.** A backup that was made right after the stop and renamed into place paid a withdrawal twice.

**Cause.** Its birth time was in the second of its last commit, and only a later one counted as a copy.

**Fix.** A birth time up to 2 s before the commit counts too. A ledger that ran for less needs `--accept-restore`.

**Test.** `old_ledger::database_of_version_3_refuses_a_withdrawal_only_if_it_is_a_copy`.
