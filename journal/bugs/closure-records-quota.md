# A stranger could add 20 permanent records a second

**Found by** a code review ([finding 5](../measurements/independent-check.md)). Any key can ask a payee to close a payment that never existed, and the payee must remember its
signed refusal. That allowed 1.7 million records a day.

**Cause.** The rate had to suit honest payers after a wave of restarts, and nothing limited the total.

**Fix.** The store counts these records. From 65,536 on, the bucket of 1,024 refills at one a minute: 1,440 records a day, and one bucket for each boot.
This narrows the fault, and does not remove it.

| rejected | why |
| --- | --- |
| Deleting old records | A payer without a disk may use the id again at any later time, and a payment that was reported as failed would then be paid. |
| A fixed limit | A stranger could end recovery at that payee for good. |
| A filter of fixed size | Once it is full, the payee refuses every payment. |
| A quota per key | Keys are free, and honest payers need no credential. |

**Test.** `closure_quota::closures_past_the_quota_get_one_record_a_minute_also_after_a_reboot` in `lab/conformance`.

**Cost.** While a flood lasts, a `recovering` payer competes with it for the rate, and past the quota for a much lower one. It never gets a wrong answer.

**Expected to fail:** `closure_quota::closures_past_the_quota_get_no_record`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
