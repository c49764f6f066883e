# A restart forgot the requests that a gateway still held

Found by a code review. Queued proposals, acceptances and withdrawals were only in memory, while the gateway's copy could open the channel for 50 hours.

| after a restart, out of the gateway's range | the answer was | the user concluded |
| --- | --- | --- |
| withdrawing the queued proposal | no such channel | that the proposal was gone |
| declining a proposal whose acceptance was queued | the ledger is unreachable, exit code 5 | that nothing waited |
| proposing another deposit | the same | the same |

If the gateway had restarted too, the request was lost without a warning.

**Fix.** The node stores the requests that a gateway may hold, in the commit that precedes their transmission and the reply `queued` ([U5](../../docs/internals/uplink.md#rules)).

| option after the boot | objection |
| --- | --- |
| sign the stored request again at once | A backup from before a withdrawal opens the withdrawn channel (`backup_does_not_repeat_a_proposal_that_was_withdrawn_after_it`). |
| list it, and never send it again | The first sync of the boot replaces it at the gateway, so a power cut loses every queued proposal. |
| **send it after a view that shows no higher sequence than the store's (U5a)** | It costs one more sync, in which the node must be in range. A refill or a withdrawal in the first sync raises the sequence too, and the proposal is then dropped with a warning. |

A stored withdrawal is sent at once, since it moves no money. The queue is part of the node and not of the engine, so U5 and U5a have tests on the virtual clock, but no model.

A [later fix](request-lifecycle.md) has replaced this form of U5a.
