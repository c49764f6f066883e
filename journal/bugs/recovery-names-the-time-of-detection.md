# A recovery named the wrong time for the operator's books

**Found by** a tester of the [recovery](../decisions/ledger-recovery.md), who followed its page on real processes. Fixed.

**Symptom.** The operator enters the books from the time that `ledger recovery status` names. After a rollback of a disk image, that was the time at which a wallet exposed it.
With only `ledger.key` left, it was the time of the start. In both cases the operator entered nothing, so a lost withdrawal could be paid again and a lost deposit was gone.

**Cause.** One field served two purposes: the time from which deadlines are paused, and the time up to which the records are complete. They are equal only for a ledger that starts on a backup and knows it.

**Fix.** The status names the last change that the records share with the lost ones. A rollback ends a run, so that is the last change of the newest run that precedes the missing revision.
A revision that an ended recovery explains does not count, since its entries have been made.

**Test.** `ledger_recovery::status_names_the_last_change_before_a_rollback_that_is_exposed_later` in `lab/conformance`.
