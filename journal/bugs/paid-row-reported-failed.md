# A forced batch reported a paid row as `failed`

**Found by** a tester's record under load, and by a tester of the command line. Release 0.3 said `running`.

**Symptom.** The payer loses its store after a batch, and reruns it with `--force` while a paid recipient is away. The row is `failed`, with exit code 3.

**Cause.** The rerun first asks the recipient what it was paid. That query's timeout is an error without an effect, and every such error made the row `failed`.

**Fix.** While the history is lost or unverified, no error fails a row. It stays `running`, a warning names the cause, and the exit code is 4.

**Test.** `repeats::forced_batch_does_not_fail_a_paid_row_whose_recipient_is_away`. A test in `legacy_ids` expected the wrong exit code for such a row; it now expects 4, and checks the balance too.

**Cost.** A row that was never paid is also `running` until its recipient answers. The wallet cannot tell the two apart. A tester of the fix found that a refusal advised to remove
the `running` rows, which would drop such a recipient. It now advises to check with them.
