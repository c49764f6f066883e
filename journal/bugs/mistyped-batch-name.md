# A batch paid again under a mistyped name

**Found by** a review of the documented limits.

**Symptom.** A list that was paid as `Week 1` paid again as `Weak 1` two days later.

**Cause.** The name identifies a batch, and the check for equal payments covers 24 hours.

**Fix.** At any age, a new batch needs `--force` if an earlier one paid a recipient the same amount under a name that differs by one
letter or one transposition. Digits and words of up to three letters do not count, since they number regular payouts.
[Other identifiers](../decisions/batch-payments.md) and [a check without a time limit](age-without-wall-clock.md) were rejected as worse.

**Test.** `agency::rerun_under_a_mistyped_name_pays_nothing_two_days_later`.

**Cost.** A real new name that is so close, such as `Juli` after `Juni`, needs a number or `--force`.

**No fix exists for every typo.** In one execution the user means `Week 1` and types `Week 2`; in another, the user means the
next payout of the same list. The history, the time, the file and the arguments are equal, so the command answers both alike, and the second
must pay. The same holds for any name that a regular payout may have. `--force` for both would only move the same ambiguity to that option.
`agency::rerun_under_a_mistyped_number_pays_nothing_two_days_later` is expected to fail.

**Later.** [`--after`](../decisions/stated-intent.md) replaced this check. A code review then found that it read only the wallet's own history, so a mistyped name with `--force` paid again after a disk loss.
A forced row already asked its recipient for the paid ids. That list now has amounts and deadlines, and the row applies the same rule to the payments that the wallet has lost.
At first their order was that of their deadlines. A second review paid `Week 1` with a timeout of an hour and `Week 2` with 30 s: `Week 2` then seemed the older one, and `Weak 2 --after "Week 1"` paid it again.
A predecessor now accounts only for the deadlines that precede its own by more than the longest timeout, a day. The cost is one more `--after` for each equal batch of that day.
The payee's own order would avoid that, but needs a further record for each sale, which earlier releases and a restored payee lack. A payer's clock that goes back by over a day still misorders the two.
Test: `agency::faults::forced_rerun_under_a_mistyped_name_pays_nothing_after_a_disk_loss`.

**A late retry.** A third review paid `Week 2`, retried a failed row of `Week 1` two days later, and lost the disk. That retry's deadline then dated `Week 1` after `Week 2`, and `Weak 2 --force --after "Week 1"` passed the check.
Only a predecessor's first id now dates it. A row that starts after another batch has paid its recipient skips that id, so an interrupted batch is covered too.
The cost is one more `--after` for each lost equal batch, back to one that paid the row at its first attempt. Tests: `lost_retry_of_a_predecessor_accounts_for_no_other_batch` and `row_that_starts_after_a_later_batch_is_a_retry`.

**The dry run** did not ask the recipients, and so listed such rows as payable. It now does (`forced_dry_run_lists_the_rows_that_repeat_a_lost_payment`).
