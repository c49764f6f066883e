# A batch's rerun was refused as a duplicate of its own payment

**Found by** a tester of the command line. A killed run's payment failed while the rerun read the history. The rerun said that the recipient had been paid "outside this batch", and advised `--force`.

**Cause.** The check against duplicates took every active payment, also the batch's own. The statuses, read later, showed that row as due.

**Fix.** The check leaves out the active payments with the batch's ids, which the statuses cover.

**Test.** `repeats::rerun_is_no_duplicate_of_its_own_payment_that_fails_meanwhile` fails the payment before each of the command's requests in turn. **Cost.** None.
