# A request's sequence did not show whether it had ended

**Found by** a tester of [the requests' lifecycle](request-lifecycle.md).

**Symptom.**

- A backup repeated a newcomer's proposal that had failed with "no account", and the channel opened.
- A backup carried out a refill that was made after a restart and then cancelled.
- A plain restart dropped a newcomer's proposal that followed a withdrawal, although it was never sent.

**Cause.** U5a takes a higher sequence at the ledger as proof that a request has ended, and only an action raised the sequence.
A refusal by the node and a cancelled refill have no action, so they ended a request without that proof. And another request's action gave the proof for a proposal that was in no sync.

**Fix.** A stored request ends only once the ledger has seen a higher sequence than its own (U5b).

- A node without an account raises its sequence, and refuses the proposal at the next view.
- A request that a sync with the store's sequence has carried out stays for one more sync, since it may have replaced another.
- The store notes the cancellation of a refill, and the next sync that may do so raises the sequence.
- While a request waits for an account, its stored sequence follows the node's.

| option | objection |
| --- | --- |
| Refuse at once, and raise the sequence afterwards | The window can end in between, so a reported refusal would not be final. |
| Raise the sequence when the refill is cancelled | The ledger would apply the other requests of a restored backup. |
| Keep an omitted request if the restored sync was not outdated | It is outdated if a gateway has delivered the withdrawal while the phone was off. |

**Cost.** A queued proposal without an account fails one sync later, which can be in the next window. A request that is made after a restart, beside an older one, is confirmed one sync later. A cancelled refill costs a write at the node and at the ledger.

**What remains.** The ledger keeps the sequence of a key without an account in memory. If it restarts before the funding, and the wallet does not sync again, nothing tells a backup from a current store.
Storing it would let anybody grow the ledger's records for free, and dropping every such proposal at a boot would break U5.
`backup_of_a_newcomer_repeats_no_refused_proposal_after_a_restart_of_the_ledger` is expected to fail. U5b has no model, since the models lack the node's queue and a restore after a cancellation.

**Tests.** The workloads `Newcomer` and `Refills` of `request_lifecycle.rs`, which now also demands that a covered proposal is applied, and a directed test for each symptom in `queued_requests.rs`.
