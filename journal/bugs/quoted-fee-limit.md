# A payment cost ten times its quoted fee

**Found by:** a tester of the wallet's commands, and a tester who checked a record of clients' requests.

**Symptom:** A quote said 0.04, and the payment a second later cost 0.40.

**Cause:** The limit was read from the router's cache of routes. That cache never sees a voucher's quote, keeps one quote per
payee and 32 in all, and drops a quote when any payment starts.

**Fix:** The wallet handle, which every interface calls, keeps the fee of each successful quote by payee and amount. It holds for
two minutes, or until one payment per quote is saved. The router keeps only the routes.

**Rejected:** A cent of slack for the rounding of vouchers: the payment would exceed the confirmed total. Keeping the limit after
its payment: a second purchase without a quote would fail for that cent.

**Test:** `tests/wallet/quoted_fees.rs`.

**Cost:** A payment whose fee has risen since its quote fails, and needs a new quote. The limit is in memory, so a restart of the
process ends it, as before.
