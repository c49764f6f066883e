# An invoice from before a refill passed every quote and failed every payment

**Found by:** a tester who compared quotes with payments on real processes.

**Symptom:** A vendor created an invoice, closed its only channel and opened another. The quote passed, and the payment failed with `refused`.

**Cause:** An invoice takes no lock over a later channel unless an older peer can expose a disk image that lacks it ([why](rolled-back-disk-image.md)). Only locks had that test.

**Fix:** The test that locks and quotes share answers `invalid_invoice` if the invoice can use none of the open channels. `invoice --replaces` issues the new one.

**Rejected:** Counting a channel as known because its predecessor was. We could not show that an image from the end of the old channel always learns of the successor before it answers `expired`.

**Test:** `quote_refuses_an_invoice_that_predates_every_open_channel` in `tests/wallet/quotes.rs`.

**Cost:** None. The invoice is still unpayable, and the vendor sees it as `open` until it expires or is replaced.

The on-time shares of three towns are in [the cost of the fixes](cost-of-the-fixes.md).
