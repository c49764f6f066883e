# A restored backup of 0.3 passed for an upgrade

**Found by** a code review of [the witness file](copied-ledger-directory.md).

**Symptom.** A ledger on a restored directory of release 0.3 paid withdrawals at once.

**Cause.** Earlier releases wrote no witness, so a database without one counted as upgraded in place.

**Fix.** Such a database counts as a copy if its file was created after its last commit, or has no birth time.

**Rejected.** Treating every upgrade as a restore: each would need `--accept-restore`, and postpone every running dispute.

**Cost.** An operator who moves the directory while upgrading restarts once with that option. A backup that overwrites a file of 0.3 in place keeps the birth time, and so equals a
[disk image](copied-ledger-directory.md#no-rule-detects-a-disk-image). So does one whose stored time is ahead of the system clock.

**Test.** `old_ledger::database_of_version_3_refuses_a_withdrawal_only_if_it_is_a_copy`.
