# Funding locks at a close (V9)

**Problem.** A busy channel always has open funding locks, thousands at full size, so a close cannot wait for them. These
choices were reasoned; `crates/ledger/tests/ledger/funding.rs` and the models of virtual channels check them.

| question | options | choice and reason |
| --- | --- | --- |
| When a pending lock pays | once, when it ends; with each higher claim | With each claim. The sum is the same, since totals only rise, and a vendor does not wait up to 104 days for a funder that is gone. The outcome then has the shape of a channel state, so relays follow it with no code of their own. |
| Where claims live | with the lock; one table | One table with the highest timely claim per condition, like proofs. A claim that is filed in the last second downstream then also pays a wiped relay upstream (`late_claim_pays_both_hops_although_the_relay_is_wiped`). |
| Ending a lock | file the claim, then end; one action | One action. A visit has a size limit, and an end that overtook its claim would refund it. |
| Finding a lock | scan the channel, as for ordinary locks; an index and a timer per lock | The index: 5,000 ends would scan 25 million entries. |
| The outcome in each answer | whole; pruned to its root hash if the visitor names that hash | Pruned. With 5,000 locks the answer to a poll stays under 1 kB. |

A submission can now cause the payout in the same visit. A declared lock (L7) may spend what the submitter's own
settlement pays, so those proofs and claims go before the submission, in one group that a visit never splits.
