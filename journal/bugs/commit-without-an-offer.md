# A commit without an offer paid an invoice over an excluded channel

**Found by** a code review, and reproduced in the conformance harness.

**Symptom.** An invoice takes no payment over a channel that a [disk image](rolled-back-disk-image.md) could lack. A modified funder that sent its commit without an offer paid it there anyway.

**Cause.** Only the offer was checked, and a commit needs no accept (V5).

**Fix.** The beneficiary refuses such a commit while the invoice is open, unless it has accepted the voucher on one of its draws. An honest funder commits only after that accept, so it was never affected.

**Rejected.** Refusing for an invoice that is not open: a lost copy of the store may have accepted and paid that commit. A funder that uses this, and whose vendor then loses its disk, gains nothing
over denying its total, which is [outside the guarantee](../../docs/promises.md#limits). Checking each draw: the draw on the older channel already makes a restored image ask the funder.

**Cost.** None for honest nodes.

**Tests.** `commit_without_an_offer_…` and `accepted_voucher_is_paid_by_its_draw_…` in `hidden_channels.rs` of `lab/conformance`. `superseded_channel_takes_no_lock_or_offer_for_an_invoice`
there covers the refusal on a [superseded channel](invoice-waited-for-a-superseded-channel.md), which was correct.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
