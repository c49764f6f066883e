# A long downtime left too little time for three visits in sequence

**Found by** a tester of [the filed secrets](part-without-its-secret.md), with random schedules on real processes.

**Symptom.** A payee lost its disk between two parts of a saved payment, and the ledger was down from day 30 to day 70. The relay closed on day 99. The open part expired on day 100, and the payee visited on day 118.
Without the days of the downtime, no node's visits were more than 29 days apart.

**Cause.** [A downtime](ledger-downtime.md) moved a deadline to at most 30 days after its end. That allows one visit of each node in any order, but M5 and V14 need up to three in sequence.

**Fix (L2).** The limit for a claim expiry is now the claim period of 90 days after the downtime's end, so an overdue lock gets the downtime's whole length. Dispute windows and restores keep the limit of 30 days.
The two kinds of deadline can now change their order, so each has its own timers. The postponed expiry still depends only on the signed one, and is equal on every hop.

**Rejected.** One limit of 90 days for both. It would also lengthen the disputes that begin in the 60 days after a downtime.

**Not covered.** The time that a restore loses still moves an expiry only to 30 days after the restore. This was not tested with a split payment.

**Cost.** A refund that waits for an absent node comes up to 90 days after the restart, instead of 30.

**Tests.** `wiped_payee_is_paid_by_filed_secrets_after_a_downtime_of_the_ledger` in `tests/wallet`, and `wiped_payee_is_paid_whole_although_a_downtime_precedes_its_relays_close` in `lab/conformance`.
`downtime_postpones_a_running_claim_period_whenever_the_channel_closes` had pinned the old limit, and now checks both sides of the new one.
