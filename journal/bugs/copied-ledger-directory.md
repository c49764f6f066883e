# An old copy of the ledger's directory paid a withdrawal again

**Found by** a review of the fix for [old databases](old-ledger-database.md), which recorded it as a limit.

**Symptom.** An account withdrew 30.00 of 100.00. The whole directory was restored from a backup, and before any node had visited, the account withdrew 100.00.

**Cause.** The contents of the copy equal those of a ledger that was only switched off. Its file metadata do not, but nothing read them.

**Fix.** The database holds the inode number and birth time of an empty witness file, as a [home](../decisions/hidden-old-disks.md) does. The file is renamed after each revision, so a restore over the
running directory does not inherit it. Without its witness the ledger refuses withdrawals, also across restarts, until the operator passes `--accept-restore` with a time since that start.
A withdrawal is the only change whose effect leaves the system.

| rejected | why |
| --- | --- |
| Refusing to start | The nodes' visits are what tells an old copy from a moved one. |
| Ending the refusal after some visits | No node need have seen the last withdrawal. |
| A new witness for each commit | More syncs than a rename. |

**Cost.** One more sync, of the directory, for each commit with a change. An operator who moves the directory restarts once with the option. On a file system without birth times the rename
takes a second commit, and a crash between the two counts as a copy.

**Test.** `old_ledger::old_directory_refuses_a_withdrawal_before_any_visit`, for three ways to restore.

## No rule detects a disk image

The ledger's answer is a function of its disk, its clocks, its random numbers and the requests since its start. An account holds 100.00, and no node visits.

- In execution A the host is switched off, and boots a day later.
- In B its disk is imaged while it is off. It runs, pays out 30.00, is rolled back to the image, and boots at the same time as in A.

The operator then withdraws 100.00. The command keeps no state outside that disk, so all four inputs are equal, and so is the answer. A requires a payment, and B a refusal.

No wait separates them either: nodes that were away on that day send the same visits in both. An undecided answer would so last until the operator confirms, after every boot of every ledger.
Only the operator knows B, and can already say so with `--accept-restore`. A counter on a second machine would tell, but the ledger is not replicated.

**Expected to fail:** `old_disk_image_refuses_a_withdrawal_before_any_visit` in `tests/wallet/known_issues/old_ledger.rs`.
