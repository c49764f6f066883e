# An old copy of the ledger's directory paid a withdrawal again

**Found by** a review of the fix for [old databases](old-ledger-database.md), which recorded it as a limit.

**Symptom.** An account withdrew 30.00 of 100.00. The whole directory was restored from a backup, and before any node had visited, the account withdrew 100.00.

**Cause.** The contents of the copy equal those of a ledger that was only switched off. Its file metadata do not, but nothing read them.

**Fix.** The database holds the inode number and birth time of an empty witness file, as a [home](hidden-old-disks.md) does. The file is renamed after each revision, so a restore over the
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

In execution A the ledger is stopped, and started a day later. In B its disk is imaged at that stop; it runs, pays a withdrawal, and is rolled back before the same start. No node visits in either.
Every block of the disk, the clock and all requests are equal. A request for the whole balance must be paid in A and refused in B. Refusing in both, after every reboot until the operator confirms,
only asks the operator each time what the operator knows in B anyway. A backup that an earlier release wrote has no witness, and restored into an empty directory it equals an upgrade in the same way.

**Expected to fail:** `old_disk_image_refuses_a_withdrawal_before_any_visit` in `tests/wallet/known_issues/old_ledger.rs`.
