# A frozen channel kept later invoices `checking` (V15)

**Found by** a tester of whole towns, on real processes.

**Symptom.** A vendor closes a channel, and the outage begins before it sees the payout. After each crash, its unpaid invoices stay `checking`, although every channel peer is in contact.

**Cause.** An invoice waited for each channel's resume or for the ledger. A frozen or closed end never resumes. Only a channel that the store had never resumed was excluded from invoices.

**Fix.** A boot that starts with a frozen or refund-only channel excludes it too. An excluded channel no longer counts as the older peer that can expose an image without a later channel.

**Why an old image gives no wrong answer.** The record names a boot, and is written before that boot has an invoice. Every boot that writes or loads it refuses locks and offers for invoices on that channel
until it ends, even if it deletes the record or its channel list lacks the consent. Only the boot that created an invoice takes a new lock for it (P6).
So no invoice from the named boot on, in an image with the record, was paid there. Earlier invoices still wait.

**Rejected.** An answer to the resume by a frozen end, with the rank of its peer's newest signature. It needs a new message and a model check, for which there was no time.
[Refunds and the invoices of the closing boot](refund-beside-frozen-channel.md) now use such an answer.

**Cost.** One small record for each such channel. Invoices cannot be paid over it.

**Test.** `invoice_does_not_wait_for_a_channel_whose_consent_precedes_its_boot` in `tests/wallet`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
