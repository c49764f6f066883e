# Deposits that the ledger never made used up a kiosk's daily budget

The refill policy added each deposit to the day's sum when it asked for it, and never subtracted one. A refused refill, or a newcomer who withdrew a proposal, thus reduced the budget until the next UTC day.

**Fix.** The stored sum also lists its undecided requests, each with the deposit that the channel should reach. A request is decided once neither the engine nor the node's queue holds it, and what the channel then lacks returns to the budget.
An acceptance counts while it is queued, even if its proposal is gone: the newcomer could propose again before a gateway delivers it.

**A side effect.** The shrinking budget had also ended the repeats of a refused refill. Without it, a blocked account or a channel at the ledger's daily quota would be refused, sync and ask again without end.
Such a channel now waits an hour (`refill_beyond_the_ledgers_quota_is_not_repeated_at_once`). A refusal for the account's balance needs no wait, since the next budget follows from the new balance.
