# A loss that no revision showed could not be accepted

**Found by** a tester of the fix for [old databases](old-ledger-database.md).

**Symptom.** A ledger was restored from before a roster whose wallets had never visited. They rejected every view, and the operator had no revision to accept.
Conversely, after one accepted loss, such nodes accepted every later one without an error.

**Cause.** Only a missing revision set the flag by which a view admits a loss, and nothing cleared it.

**Fix.** The node's error names an option that admits a loss without excusing any missing revision. A view holds the time of the last accepted loss instead of a flag.
A node without a revision accepts missing records only if its own last ledger time is not later.

**Rejected.** Presenting the missing certificate to the ledger: nothing comparable proves a lost close. Comparing the time at every node: a peer could then lock one out with a certificate from before the loss.

**Cost.** The first option, `--accept-lost-revision 0`, [hid later losses](acceptance-in-a-service-file.md).

**Test.** `old_ledger::operator_accepts_each_loss_that_only_nodes_without_a_revision_see`.
