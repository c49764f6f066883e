# An accepted revision covered a second restore

**Found by** a tester of [the previous fix](acceptance-in-a-service-file.md).

**Symptom.** With `--accept-lost-revision` left in a service file, the same backup was restored twice. The ledger paid a withdrawal of 100.00 twice.

**Cause.** The second restore lacked the same revision. Accepting it admitted every loss up to that start, and removed the mark of a copy.

**Fix.** The value is `NUMBER@TIME`, with the time of the error, and admits no later revision. Only `--accept-restore` removes the mark.
A second tester repeated the loss with a backup of 0.3, which has no witness. So every accepted revision now sets the mark (`accepted_revision_alone_allows_no_withdrawal_from_a_disk_image`).

**Cost.** The operator confirms twice.

**Test.** `old_ledger::accepted_revision_does_not_cover_a_second_restore_of_the_same_backup`.
