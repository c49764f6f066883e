# An acceptance in a service file hid later losses

**Found by** a review of the fix for [losses without a revision](loss-without-a-revision.md).

**Symptom.** With `--accept-lost-revision 0` left on the command line, nodes without a revision accepted every later restore without an error.

**Cause.** The option named no loss, so each start declared one up to its own time. A real number had a smaller form of the fault: the old database counted on from its own revision, and reached the accepted number again.

**Fix.** `--accept-restore TIME` replaces the 0. It admits a loss up to that fixed time, which the error names, and the ledger refuses a time in the future. After `--accept-lost-revision`, revisions continue above the accepted number.

**Rejected.** Storing that the 0 was used: the next restore can bring back a database from before that note.

**Cost.** None. No release had the 0.

**Tests.** `old_ledger::operator_accepts_each_loss_that_only_nodes_without_a_revision_see`, which now leaves the option in place, and `old_ledger::accepted_revision_number_does_not_cover_a_later_loss`.
`old_ledger::future_time_of_an_accepted_restore_is_refused` was added when a review found that the refusal had no test.
