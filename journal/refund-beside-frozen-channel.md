# Open: a refund waits for a payout that the vendor has not seen

**Found by** a tester of whole towns, on real processes.

**Symptom.** A channel is frozen or paid out, and the outage begins before the vendor sees its outcome. `refund` of a sale from an earlier boot then needs `--force`, although every channel peer is in contact.
An unpaid invoice that is not newer than the boot of the close also stays `checking` after a crash. A ledger visit that shows the outcome ends both.

**Cause.** Only a resume or the ledger verifies a channel, and a frozen or closed end never resumes.

**Rejected.** Extending [the exclusion from invoices](invoice-beside-frozen-channel.md) to sent payments. Any later boot may send a refund: one can see the payout, refill the channel and refund over the successor.
An image from before that would no longer wait for that peer, and could refund again.

**Not attempted.** A frozen or closed end could answer a resume with the rank of its peer's newest signature and their newest channel, signed over the boot nonce.

**Tests.** `known_issues/refunds.rs` and `known_issues/invoices.rs` in `tests/wallet`.
