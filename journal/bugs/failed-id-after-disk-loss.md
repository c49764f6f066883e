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

**Still open:** a copy of the disk that lacks only failed payments which signed nothing. `tests/wallet/known_issues/lost_records.rs` shows it.

**No fix exists for an unmarked id.** Take a stopped node with the disk D. In one execution it boots out of everyone's reach, fails the id X,
and is rolled back to D. In another it just stays off. In both it then boots, meets its peers and gets a request for X without a mark. Disk,
clocks, peers, ledger and request are equal, so the node acts alike. In the second this is a first request after a plain reboot, which must
pay, as it did in 0.3. An undecided answer would have to be given in both, and no later message could decide it. A counter in
another file is rolled back with D. Only the client knows the difference, and `--repeat` states it.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
