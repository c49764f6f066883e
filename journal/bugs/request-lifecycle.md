# A queued request was lost, or repeated by a backup

**Found by** a tester of refills and gateways.

**Symptom.**

- A withdrawal that was answered `queued` vanished at a restart, and its channel opened.
- After a restart, a second proposal dropped the first.
- A backup carried out a refill that the ledger had refused.
- A wallet without the ledger's key refilled through a gateway, and never learned of it.
- Any later request, or a restart, erased the warning about a rejection.

**Cause.** Proposals and refills had different rules. A proposal was stored only once a sync for a gateway had it, and after a boot it waited for a view, whose sequence the node's own other actions could raise.
A refill was always stored, and went into every sync with a new sequence. There was one slot in memory for all rejections.

**Fix.** Every request is stored before its client is told `queued`, with the node's sequence at that time. After a boot, all syncs keep the store's sequence until the first view (U5a).
The ledger's check of the sequence then decides whether the store is current: a later store makes no refusal final, and no withdrawal, before the ledger has seen that sequence or a higher one.
After that view the node raises its sequence, so that a refusal becomes final (D1b). Rejections are stored for each peer. A sync without a pinned key has no refill, and the sequence 0.

| option after a boot | objection |
| --- | --- |
| Hold every request until the first view | A withdrawal loses a window. |
| Hold all but withdrawals | A withdrawal raises the sequence, so the view no longer shows whether the store is current. |
| Compare the first view with the store's sequence | The refused sync can be the backup's last one, and the node's own empty sync sets that sequence too. |
| Report the earlier sequence in the view | It changes a signed type. |
| **Keep the sequence** | If the ledger has seen the store's last sync, a new request needs a second one. |

**Cost.** A boot with a stored request causes one more sync and ledger write. The request itself now needs one sync instead of two.
A request from before a restart fails with a warning after a recovery of the ledger, which rejects the first sync but records its sequence.

**What remains.** A node that loses its store does not know what a gateway holds. A refill that was cancelled out of the gateway's range can still be delivered, and the command says so.

**Tests.** `queued_requests.rs` and `request_lifecycle.rs` of the test network. The latter runs random sequences of requests, restarts, windows and restores. The model `restored-refill` finds the defect `RepeatRestoredRefill`.
