# One entry point for the ledger

## The problem

The server set the time, the clock's steps and its lower bound by separate setters, and dispatched the operator's commands itself. The simulator called only the sync handler,
so it ran a ledger without quotas or revisions. A replicated ledger needs one deterministic function, and the tests should run that one.

## The decision

`LedgerState::apply_entry` is the only change of the state. Verifying a request and signing a view need no state, so they stay with the caller and can run on any thread.

The entry point takes the ledger's identity as a second argument, because a certificate is stored with its signature. Signing certificates into each view instead would cost
one signature per channel and sync.

Replicas exchange changed records, not requests. So state may stay unstored if its loss at a leader change only delays or admits more: the quota counts, an answer to a crossing
proposal, which its node repeats, and the sequence of a key that has neither an account nor a proposal to act on. The sequence of a key with a proposal is now stored.

## Every gap above two hours is a downtime

Only a gap above 7 days, or a step from a time that was known to lag, used to postpone deadlines. A clock that was corrected while the ledger was stopped then ended a dispute up to 7 days early.
The price: a ledger that runs one hour a day takes 24 times as long to end a dispute or to refund a lock.
