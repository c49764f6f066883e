# A dry run took silence for a failure

**Found by** testers of the clients and of earlier fixes.

**Symptom.** With `--timeout 86400`, a dry run said that a sleeping phone "would not be paid", and the batch paid it. After a restore, a dry run whose list began with 20 absent recipients rejected an `--after` that the batch accepted.

**Cause.** A dry run waits less than its batch, and reported what it had not heard as a verdict.

**Fix.** Both are `undecided`: a quote's timeout if the batch's timeout exceeds 60 s, and every due row if recipients were left unasked about a predecessor. Waiting as long as the batch lost, since a dry run would then take a day.

**Cost.** The dry run still stops after 20 failed quotes, so a list with many sleeping phones has many undecided rows.

**Tests.** `dry_run_is_undecided_on_an_absent_recipient_for_whom_the_batch_would_wait`, `dry_run_does_not_reject_a_lost_predecessor_behind_absent_recipients`.
