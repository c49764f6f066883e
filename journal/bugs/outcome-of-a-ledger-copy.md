# A relay trusts a close that a test copy of the ledger has signed

**Found by** a review of the message `ClosedChannel`, and reproduced on the virtual clock. It is open.

A test copy has the ledger's key, and a node adopts each outcome with that signature that its channel peer passes on. A dishonest payee that reaches the copy has two sequences:

| message | at the copy | needs |
| --- | --- | --- |
| `ClosedChannel` (S9c) | The payee forces a close with a state that lacks the lock. | The copy serves for the 30 days of the dispute window. |
| `CloseResult` (L9b) | The payee submits the relay's signed close actions, and releases the lock. | One failed sync of the relay after a close notice. |

The intact relay then refunds the previous hop, and the payee claims the lock at the real ledger. For a payment of 0.10, the gains of the payer, the two relays and the payee are 0, 0, -0.10 and 0.10.
Without the outcome they are -0.12, 0.01, 0.01 and 0.10. The operator's rejection of the copy's statement comes too late for the refund.

| option | why it was not built |
| --- | --- |
| Only a restored node accepts `ClosedChannel` | The second sequence remains, and it is the faster one. |
| An outcome from a peer resolves no lock | That removes the [close by proxy](close-by-proxy.md), so the locks of a node without the ledger would stay open. |
| Each outcome names the signer's epoch, and a node accepts only that of its last view | A copy starts with a recovery, so its epoch should differ. This needs a stored epoch, a rule for restored nodes, and model checks. It does not cover a copy from a disk image. |

The third option is the most promising one. Until then the manual tells the operator to let no wallet reach a copy.

**Tests.** `relay_refunds_no_lock_by_a_statement_of_a_ledger_copy` and `relay_refunds_no_lock_by_a_close_result_of_a_ledger_copy` pass only while the bug exists.
