# The signature of a lost part did not reach the payer (M4c)

**Found by** a tester of [one condition per set](../decisions/one-condition-per-set.md), which caused it.

**Symptom.** A payee had the whole amount of a split payment, but did not show the sale after a disk loss.

**Cause.** Only a part's own signature shows the payee that it settled that part and did not release it. The signature travels to the payer hop by hop.
If the ledger has paid one hop with another part's signature, it stops there, and the relay dropped it.

**Fix.** That relay keeps the settled lock until 30 days after its claim expiry, and files the signature. The ledger stores up to 12 beside the first proof.
A payee that gets a part back with the wrong signature asks the ledger. *Invariant:* the signature of each settled part is at the payer, in a channel or at the ledger.

| rejected | why |
| --- | --- |
| Count a part with any valid signature | A payer that aborts a part between two disk losses then gets a wrong `paid`. |
| Only keep the lock | The payee sees it only if the relay is its own channel peer. |
| Store the signature of every filed proof | A payee also files settlements that nobody has countersigned, and a later boot may release such a lock. |
| The relay stores the signature in its own store | The channel already holds it, and returns it after the relay's disk loss. |

**Cost.** One lock slot for up to 120 days, for each such part. The ledger learns that the payee's account is interested in that condition.

**Tests.** Three in `lost_part.rs`, one of them over two relays. The model `split-displaced-signature` fails with the defect `DropDisplacedProof`.
