# A refund waited for a payout that the vendor had not seen

**Found by** a tester of whole towns, on real processes.

**Symptom.** A channel is frozen or paid out, and the outage begins before the vendor sees its outcome. `refund` of a sale from an earlier boot then needed `--force`, although every channel peer was in contact.
An unpaid invoice that is not newer than the boot of the close also stayed `checking` after a crash. A ledger visit that shows the outcome ended both.

**Cause.** Only a resume or the ledger verified a channel, and a frozen or closed end never resumes.

**Fix (S10).** A peer that has seen the payout answers each resume and close notice, which the vendor repeats anyway. It sends the boot's nonce, the rank of each end's newest signature, and the vendor's last lock in the outcome.
If the vendor's copy has all of that and no open lock, the channel counts as verified for this boot. The ledger's own check still follows.

**Why an old image gives no wrong answer.** Every payment on the channel needs a signature of the peer, or a lock that the vendor declared in the outcome. An image without either fails the comparison.
The peer answers only for the pair's last channel, so a payment on a successor is not missed. It answers only if no lock is pending, its own store was checked against the close, and it knows of no loss of its own.
A peer that lies can do the same in a resume.

**Rejected.** Extending [the exclusion from invoices](invoice-beside-frozen-channel.md) to sent payments. Any later boot may send a refund: one can see the payout, refill the channel and refund over the successor.
An image from before that would no longer wait for that peer, and could refund again. Recording a loss when the comparison fails: the peer's last signature may never have arrived.

**Still open.** The vendor waits for the ledger if the peer has not seen the payout either, or one of the conditions above fails.
A peer that has resumed in its current boot signs a close flag when it sees the close, so its answer fails the comparison unless the vendor got that signature.

**Cost.** A message of about 35 bytes for each repeated resume or notice of such a channel. Payments and boots send nothing new, and the towns were not run again.

**Tests.** `frozen_channels.rs` in `tests/wallet`, and `final_ranks.rs` in `lab/conformance`, where the four `unpaid_invoice_is_final_although_*` are expected to fail.
So is `refund_is_paid_although_the_peer_of_a_closed_channel_has_lost_its_store` in `tests/wallet/known_issues/invoices.rs`.

**Changed later.** Any frozen end answers, also before the payout and with open locks. Comparing its own rank was the wrong test: a payment between the ends needs a signature of the *asker* that reaches the peer.
The answer now has that rank, and the adds that the asker has not countersigned, which only the ledger can have paid. An unknown lock for an invoice, or a funding lock, still waits for the ledger.
One without an invoice holds up only the questions about such payments. A peer that has lost its store still does not answer.
