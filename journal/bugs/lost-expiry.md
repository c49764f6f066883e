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

## Funding locks

The first fix left them out, so a claim that was withheld until the expiry and filed after the restore cost a relay its amount.

**Fix.** The list also holds each expired funding lock with the highest total that was claimed in time. A later claim is *deferred*: it pays up to that total once a list arrives, or else at the postponed expiry.
The ledger keeps every deferred total, since a late one would otherwise displace a valid one. Meanwhile it confirms a receiver's end, so that the node does not repeat it, but leaves the lock to its expiry.
A claim that only the ledger may see (V14) has no effect, since a list might admit only some of its draws.

**Rejected.** The claims themselves in the list, which is in every view. One hash of condition and total: a relay could then not file a lower claim.

**Cost.** Such a claim may pay 30 days late, and a commit that first reaches its beneficiary in those days is not paid. Each view grows by a hash and an amount per expired funding lock of a closed channel.

**Tests.** `old_ledger::funding_lock_that_expired_before_a_restore_costs_the_relay_nothing` and the two after it.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
