# A leaf slept while it owed a message or a client waited

**Found by:** a tester of the power modes, and a tester of the clients.

**Symptom:** A leaf that had been out of range for 90 s got its settlement, and turned its radio off before the countersignature left. Its kiosk kept the lock for 30 minutes.
A leaf whose direct sync hung slept after 20 s, before it could ask a gateway. After a few payments, the check-ins for a new lock no longer started at 2 minutes.

**Cause:** Only timers decided. A payment message could move the end of the awake time into the past, because the wait for a carrier did not count as a reason to be awake.
The state was chosen before the components had exchanged their outputs, and nothing asked whether a commit, a delayed countersignature, a frame or a client was waiting.
Only a user's action reset the interval of the check-ins.

**Fix:** A leaf falls asleep in one place, after the exchange of outputs, and `PendingWork` lists what holds it back. Each item has a bound, so a stranger cannot drain the battery:

| pending work | awake for at most |
| --- | --- |
| a commit, a delayed countersignature, an unacknowledged payment frame | 10 s beyond the minute that messages may add |
| a request that waits for a peer or the ledger | 2 minutes after the last request |
| an undecided own payment | the last minute before its deadline, for which the leaf also wakes |

An idle sleep and each new lock reset the interval. A lock on a hub channel counts as open work.

**Rejected:** Staying awake with any open lock: one toward an absent payee lasts for days. Staying awake for any undecided payment has the same cost with a timeout of a day.

**Cost:** See [the first request after a wake](request-is-judged-before-the-first-link.md), which was measured together with this change.

**Tests:** In `lab/testnet/tests/testnet/sleep.rs`, those that start with `leaf_` and `check_ins_`.
