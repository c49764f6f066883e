# Two mistyped batches passed the check for repeats

**Found by** a tester of `pay-all --after`.

**Symptom.** Two runs of one list that started together as `Week 1` and `Weak 1` both paid, in 6 of 10 trials.
Separately, `Weak 2 --after "Week 1"` paid again after week 1 had failed, week 2 had paid, and week 1 had been retried.

**Cause.** The check read only the node's records, which lack the rows that a live run has not started. That lasts as long as the run, if the lists share only their last rows.
It also looked only at each row's newest equal payment, so the retry of week 1 hid week 2.

**Fix.** The checks of one home run one at a time. A run that passes lists its due rows in a locked file, and the next check counts those as running payments.
Every equal payment must now be of a named batch, or precede that batch's start.

One lock for the whole run was rejected: a batch that waits for absent recipients would block every other list.

**Tests.** `agency::run_under_another_name_does_not_pay_a_row_that_a_running_batch_has_yet_to_start` and `agency::mistyped_rerun_pays_nothing_after_a_late_retry_of_its_predecessor`.
