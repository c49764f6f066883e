# The payment ids of release 0.2 stay

**Problem.** Release 0.2 derived the id of a batch row or refund differently from later releases. To recognize those ids, the wallet keeps about
400 lines: a query for the ids that a payee has been paid, two mesh messages, an HTTP route, and branches in refunds and batches. A design review
counted them as code that only serves an old release.

| option | verdict |
| --- | --- |
| Delete them | An operator who repeats a batch or refund that 0.2 paid would pay it again, because the new id has no record. |
| Convert the old ids in the migration | The ids are in signed receipts, and in the payee's records. A payer that has lost its history has nothing to convert. |
| Keep the lookup in the local history, and delete only the query | Saves most lines, but a wallet that paid under 0.2 and then lost its store pays twice. |
| Keep all of it | Chosen. |

The code does not keep an old *program* running. It keeps a promise about stored *data*: a payment id pays once. It can go when a release states
that batches and refunds of 0.2 may not be repeated, and refuses them by some other evidence.
