# A rejected proposal opened a channel after a restart of the ledger

**Found by** a review of the fix for [replayed requests](replayed-ledger-requests.md).

**Symptom.** `channel open` failed, since the key had no account. The ledger restarted, the operator funded the key, and a replay of that visit put 80.00 into the channel.

**Cause.** The ledger keeps the sequence of a key without an account only in memory.

**Fix.** A node that knows of no account first makes a plain visit. If that shows none, it refuses the command itself, so no signed proposal exists. The same holds for accepting a proposal that needs a deposit.

**Rejected.** Storing those sequences lets any key write to the database. Rejecting every visit that was signed before the funding would fail the first honest command too.

**Cost.** One more visit for a command that precedes the node's first view of its account.

**Test.** `ledger_replay::proposal_stays_rejected_if_the_ledger_restarts_before_the_funding`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
