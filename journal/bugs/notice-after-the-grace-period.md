# An ordinary close moved a committed lock to the ledger after 5 s (L9)

**Found by** a tester of [the closes with one end offline](closes-with-one-end-offline.md), on real processes. That fix caused it; release 0.3 does not have it.

**Symptom.** A payer committed and left. Its relay closed the channel with a payee that had no uplink, visited again 7 s later, and lost the ledger.
The payer returned, and the payment stayed `committed` with every node in contact.

**Cause.** The notice went out after 5 s, and made the payee freeze the channel. Its lock then needed the ledger.

**Fix.** The notice waits until each open ordinary lock is 10 minutes past its deadline, by the ledger's time. That is the default grace period of a timeout of up to two minutes,
after which a payee that has not restarted releases the lock (P11). Funding locks cause no wait.

**Rejected.** The lock's own grace period, which only its payee can read. The longest one, a day, would hold up every close with a lock toward an absent node.

**Cost.** With such a lock and one end off the ledger, the payout comes that much later. A lock that is still open then moves to the ledger, and needs it.

**It returned with gateways.** The end without a connection now syncs through its peer as soon as it learns of the close, without a notice, and its consent froze the channel. The first test below showed it.
A view that a gateway has carried therefore draws no first consent to an unforced close while a lock is in its grace period, and freezes nothing (L9c). That is the state of an end that has not synced, for which the ledger waits without a deadline.
Suppressing only the hint would not do, since the close flag itself starts a sync. The models `gateway-deferred-consent` and `gateway-deferred-forgery` check that the rule loses no money.
The model `gateway-draining-lock` finds its absence, the defect `NoDeferredConsent`. That needs two views with over 5 s between them, since the first consent is only `Draining`.

**A code review narrowed L9c.** The first view of a dispute skips that channel's filed commits (V14d), because a consent used to follow and carry the state. With a deferred consent, the offerer neither submitted
nor filed until its next sync, up to 30 days later. An end with an expired outgoing funding lock therefore defers nothing. `offerer_of_an_expired_funding_lock_defers_no_consent` shows the deferral; no loss was reproduced.

**Tests.** `committed_lock_on_a_closing_channel_settles_after_the_ledger_fails` and `channel_with_an_overdue_lock_closes_with_one_end_at_the_ledger` in `tests/wallet`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
