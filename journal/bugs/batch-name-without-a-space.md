# "Week1" paid the batch "Week 1" again

**Found by** a tester of the clients.

**Symptom.** A list was paid as `Week 1`, its amounts were corrected, and a run as `Week1` paid everyone again. The guide called the two the same name.

**Cause.** The ids follow from the name's words, joined by hyphens. With other amounts, the check for repeats does not apply.

**Fix.** A new batch is refused if its name equals an earlier one without the separators, unless `--after` names that one.
A recipient lists only the ids of lost payments, so its row also tries the names with one word boundary more or less, and with none.

**Rejected.** Merging the names would change stored ids, and make `1/11` and `11/1` one batch. Trying every split of a name takes 2^n hashes for each row.
We built the rule that a lost payment of any amount needs `--after`. It covers every spelling, also [those of 0.2](forced-batch-of-version-2.md). But an id does not show whether a batch made it,
so one lost single payment of 1.00 then failed its payee's row in every later batch.

**Cost.** `11/1` after `1/11` needs `--after "1/11"` once.

**What remains.** After a loss, changed amounts are paid again under a name that differs by several boundaries, or in a spelling of 0.2:
`lost_batch_of_version_2_is_not_paid_again_with_other_amounts_under_another_spelling` is expected to fail. A mark of the batch in the id, or the memo at the payee, would close that for new payments.

**Tests.** `name_with_other_word_boundaries_needs_the_earlier_name` and `lost_batch_is_not_paid_again_with_other_amounts_and_another_word_boundary`.
