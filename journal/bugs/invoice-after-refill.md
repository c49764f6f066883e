# An invoice from before a refill passed every quote and failed every payment

**Found by:** a tester who compared quotes with payments on real processes.

**Symptom:** A vendor created an invoice, closed its only channel and opened another. The quote passed, and the payment failed with `refused`.

**Cause:** An invoice takes no lock over a later channel unless an older peer can expose a disk image that lacks it ([why](rolled-back-disk-image.md)). Only locks had that test.

**Fix:** An invoice that can use none of the open channels expires at once, as at a restart. Its quote and its payment answer `invalid_invoice`, and `invoice --replaces` issues the new one.
A first fix changed only those two answers, and the vendor still saw the invoice as `open`.

**Rejected:** Counting a channel as known because its predecessor was. An image from between the close and the refill waits for neither channel, and would answer `expired` after the resume of any other.

**Tests:** `invoice_that_a_refill_makes_unpayable_expires` and `quote_refuses_an_invoice_that_predates_every_open_channel` in `tests/wallet/quotes.rs`.

**Cost:** A pass over the unfinished invoices when a channel opens or closes. The vendor must issue the invoice again. While no channel is open, it keeps its status.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
