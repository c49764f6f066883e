# An invoice waited for a funder that cannot have paid it

**Found by** the fault search, as `FinalInvoice` in seed 5097.

**Symptom.** An unpaid invoice stayed `checking` although every channel peer had answered.

**Cause.** The vendor rebooted several times while one peer was away. That peer had queued a funding lock, which arrived with the resume, and its funder never returned.
A lock in a resume may be one that an earlier boot saw, so the invoices of every boot since the channel's previous resume waited for the funder.

**Fix.** A boot takes a voucher only after it has resumed the last hop and its fence is countersigned (V3). If the store lacks that resume, the peer's state exposes the loss.
So the invoices of the boots between the two resumes do not wait. The later boot is stored beside the earlier one.

**Limit.** The invoices of the boot that did resume the channel still wait, since a copy of its store may precede a voucher.

**Cost.** One small record for each active reservation that arrived in a resume.

**Tests.** `recovered_reservation.rs` in `lab/conformance`: the sequence, and a copy from before the resume, which must not deny its voucher.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
