# A quote called an excluded channel full

**Found by** a tester of [the quotes of such invoices](quote-of-an-excluded-channel.md), on real processes.

**Symptom:** An invoice excluded the last hop of its only route, its amount needed prepared money, and the payer had a second channel without a route.
The quote failed as `no_liquidity` and called the payee's channel full. The payment failed as `refused`, and a new invoice was paid.

**Cause:** The first search does not count the prepared money, so the excluded channel would not have covered the amount either. Its failure named the last hop, which starts no second search.

**Fix:** If the invoice excludes a channel, any full hop starts the second search, which counts that money.

**Test:** `quote_that_needs_prepared_money_is_refused_if_its_invoice_excludes_the_only_route` in `tests/wallet/second_channel.rs`.

**Cost:** Such a quote for a payee that really is full fails only after that second search.
