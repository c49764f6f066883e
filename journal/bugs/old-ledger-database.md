# A ledger on an old database paid the same money out again

**Found by** a tester of the ledger's tools. The documents listed it as a limit.

**Symptom.** After a restore from a backup, the ledger and its nodes ran without a warning. A wallet paid over a channel that the ledger did not know, and withdrew the deposit too.

**Cause.** Nothing that the ledger signed said how far its records had come, and a node accepted a view that lacked a certified channel.

**Fix.** Every change gets a *revision*: a number, and a random id of the process that made it. The database keeps the last revision of each process.

- The ledger writes the newest revision to `ledger.revision` before it answers, and refuses to start on a database that lacks it.
- Each view holds the signed revision, and the node presents it at its next visit. A ledger that lacks it writes it to that file and exits. This covers a copy of the whole directory.
- A node rejects a view that lacks a channel or a close which it knew when it signed the visit. This covers a node that holds no revision.

If the newest database is lost, `--accept-lost-revision NUMBER` starts the old one. It needs the number from the error, so it cannot stay in a service file and hide the next loss.
Views then admit the loss, and nodes treat the forgotten channels as void.

**Rejected.** A plain counter, which an old copy overtakes as it runs on. Rejection at the nodes alone, which leaves the operator's withdrawals open.

**Cost.** One more sync for each commit with a change, and one more signature for each visit. A wallet that has visited a test copy of a ledger stops the real one.

Before any visit, [a witness file](copied-ledger-directory.md) exposes a copy of the whole directory.

**Tests.** `tests/wallet/old_ledger.rs`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
