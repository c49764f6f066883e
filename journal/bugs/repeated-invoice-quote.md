# A repeated quote limited the fee of the next purchase

**Found by:** a tester who compared quotes with payments on real processes.

**Symptom:** An invoice was quoted twice at a fee of 0.00, and paid. The next invoice of that price failed with `fee_too_high`, since its voucher cost 0.01.

**Cause:** Quotes were counted by payee and amount ([the limit](quoted-fee-limit.md)), so the second quote waited for a second payment.

**Fix:** The quote of an invoice limits only that invoice. The quote of an address still limits an invoice that has none of its own.

**Rejected:** Counting repeated quotes of an address once. They may be meant for several payments, each of which has confirmed its total.

**Test:** `repeated_quote_of_an_invoice_does_not_limit_another_invoice` in `tests/wallet/quoted_fees.rs`.

**Cost:** A replacement invoice needs its own quote to have a quoted limit.
