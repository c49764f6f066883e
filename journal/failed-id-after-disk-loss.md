# A failed payment id paid after a disk loss

**Found by:** a tester of the core, from a limit in the documents.

**Symptom:** The same `pay --id` answered `failed`, and `saved` after the payer lost its store.

**Cause:** Only the payer knows of most failures. A request without a record started a payment.

**Fix:** A node that knows of lost history starts no payment for an unmarked id. It asks the payee, and answers `saved` or
`failed`. It checks again before a commit, since a resume can reveal the loss later. `is_first` (`--first`) and `may_retry` still
pay; refunds and batches set the latter, because they retry failures anyway.

**Rejected:** Telling the payee of each failure before answering: most failures are those of an absent payee.

**Test:** `failed_id_does_not_pay_after_a_disk_loss` in `tests/wallet/repeats.rs`.

**Cost:** After a loss, a script that chooses ids must add `--first` to the first request of each.

**Still open:** a store restored from a copy that lacks only failed payments which signed nothing. Its disk, its peers and the
ledger are then in the same state as if the failed request had never been sent. So the node cannot treat the second request
differently from a first one, unless it refuses every chosen id after every reboot. `--repeat` is safe there.
`tests/wallet/known_issues/lost_records.rs` shows it.

The on-time shares of three towns are in [the cost of the fixes](cost-of-the-fixes.md).
