# A restored ledger paid a lock that had expired

**Found by** a code review of [the postponed deadlines](deadline-in-a-lost-period.md), and then reproduced in `lab/conformance`.

**Symptom.** A payee withheld its proof for 90 days, and the ledger refunded every hop. It was then restored from day 87. The relay repeated its refund of the hop before, and the payee filed the proof and was paid.

**Cause.** The restore postpones the claim expiry, so that a lost filing can be repeated. The ledger could not tell that from a late one.

**Fix.** A view holds a signed list of the account's expired locks. The node stores it, and returns it while later views lack an entry. That refunds the lock on every hop.
If a claim expiry falls into a lost period, a proof filed after the backup pays only at the postponed expiry, and only if no such list has arrived. Every honest node visits in those 30 days.

| rejected | why |
| --- | --- |
| The relay waits for the next hop before it repeats a refund | The loss moves to the hop before, or to a payer that has seen the refund. |
| A signed receipt for each filing, without which a late proof fails | An honest receiver that has lost its disk would lose its money. |

**Cost.** Such a lock is paid 30 days after the restore or move, instead of at once. One more signature in each view of an account with an expired lock.
One honest node of the path must have seen the expiry at the ledger, and have kept its store.

**Tests.** `old_ledger::lock_that_expired_before_a_restore_costs_the_relay_nothing` and `lost_filing_is_paid_although_its_claim_expiry_preceded_the_restore` in `lab/conformance`.

## Still open

The list covers no funding lock. A beneficiary that withholds its claim until the expiry, and files it after the restore, is paid by a relay that has ended the lock upstream.
The same wait does not suffice: such a lock pays each claim at once, its receiver can end it, and the ledger keeps only the highest claim, so a late one would displace a valid one.
The list would have to hold each lock's last claim. That was not built.

**Expected to fail:** `old_ledger::funding_lock_that_expired_before_a_restore_costs_the_relay_nothing`.
