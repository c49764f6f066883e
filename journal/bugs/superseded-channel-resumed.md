# Two restored ends resumed a channel that was paid out

**Found by** a tester's record of random faults.

**Symptom.** After a refill, one end lost its disk and learned the new channel from its peer. The peer then returned to a copy from before the payout. Without the ledger, both resumed the old channel.
In a directed test, a payer that also missed the successor's certificate committed a payment there. No run reached `saved`: updates go to the newest channel, so only a reboot moved the old one on.

**Cause.** The first end took the old certificate as that of an open channel, although it knew the successor. It sent the successor's certificate only while it did not know the old channel.

**Fix.** An end merges no resume of a channel that has a successor, and answers each with the successor's certificate. The peer then pays on the new channel.
The unanswered resume is repeated, so it has its own mesh topic and cannot replace the successor's resume in a queue. That part is a precaution without a test.

**Rejected.** Sending a close notice too. A successor may turn out to be void, and the notice would then close a channel that is in use.

**Tests.** `superseded_channels.rs` in `lab/conformance` and in `tests/wallet`. An earlier trial of the second stalled even with the fix, for an unknown reason. That has not recurred.

**Cost.** The old channel stays `resuming` until its outcome arrives. If neither end holds any trace of the close, they still resume it: their disks and messages equal those of two ends that never closed it.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
