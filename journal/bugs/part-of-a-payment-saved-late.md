# A part was refunded because its payer was saved too late to file the secrets

**Found by** a code review of [the filed secrets](part-without-its-secret.md), and shown with the conformance harness.

**Symptom.** A payee settled two parts, and lost its disk when only the first was delivered. All nodes stayed apart and visited the ledger every 29 days. The close of its first hop saved the payer after the second part's refund.

**Cause.** Only a saved payer filed. The payee's visit, its relay's close before that and the filing before that may each take 30 days, so the filing must not wait for the receipt.

**Fix (M5).** A committed payer files too, with the terms and conditions of its other open parts in place of the receipt. From day 30, relay and payee ask the ledger for those parts' proofs.
The first relay has filed one by then (L3). It makes the relay close, and is the receipt that lets the payee settle. Without such a proof the filing has no effect. One with a receipt replaces it.

| rejected | why |
| --- | --- |
| The payer asks for the proofs, and files once it has one | That adds a fourth visit, and ends after 120 days. |
| The ledger matches the filing with the proof | It would learn the payer of each such part from the first relay's filing. |
| A relay closes for any filing | A payment whose secrets never arrived would close channels after 30 days instead of 60. |

**Still open.** If the first part settles later, its relay may file after the other relay's last useful visit, which can be on day 30. At that visit nothing shows that any part will be settled, so only the third option could help.
The payee would also have to sign on the condition that the other proof is filed later.

**Cost.** The [rest of the privacy issue](visits-name-the-ends-of-a-part.md) now covers committed payments too. The relays of such a payment can read the conditions of its other parts, and from day 30 they and a restarted payee name them to the ledger.
A filing has up to 270 more bytes per other part, and a visit holds those of at most 64 parts. No message of the mesh changes, and the towns were not run again.

**Tests.** In `part_proofs.rs` of `lab/conformance`, the two `payment_that_is_saved_late_is_paid_whole_although_*`. `payment_whose_first_part_settles_late_is_paid_whole_although_its_payee_is_wiped` is expected to fail.

**Later.** [One condition per set](../decisions/one-condition-per-set.md) replaced the secrets and receipts per part, and their filing (M5).
