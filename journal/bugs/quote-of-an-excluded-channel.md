# A quote priced a channel that its invoice could not use

**Found by** a review of [the same fix for payments](offer-on-an-excluded-channel.md), and reproduced on real processes.

**Symptom:** A vendor issued an invoice and then opened a channel with the customer. The quote had that channel's fee of 0.00, which limited the payment, so the route over the older channel was `fee_too_high`.
Without another route, the quote passed and the payment was refused.

**Cause:** Only the payee knows which channels an invoice excludes, and its echo reply did not name them.

**Fix:** The reply to the query of a payable invoice names up to 16 peers of such channels. The quote prices neither a route nor a voucher with that last hop, and fails as `refused` if only those would cover it.
If the reply arrives after the search, the quote searches again, except in a batch.

**Rejected, without a trial:** Failing every quote of such an invoice, although its payment can succeed.

**Tests:** `quote_prices_no_channel_that_its_invoice_cannot_use` and `quote_is_refused_if_its_invoice_excludes_the_only_route` in `tests/wallet/disk_images.rs`. None has a late reply.

**Cost:** An echo reply is one byte longer, and six more for each peer. Whoever holds the invoice learns which of the vendor's channels it excludes, as a refused lock would show.
