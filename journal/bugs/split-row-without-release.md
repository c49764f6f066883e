# A split row of a batch never took back prepared money

**Found by:** a tester who ran random batches on real processes.

**Symptom:** With 88.95 in two channels and 9.05 prepared, rows of 25.00 and 68.00 passed the dry run. The second then failed for lack of funds.

**Cause:** Each row starts with a sufficient balance, so neither closes a reservation. The second release, after a search that lacks funds
([quote verdicts](../decisions/quote-verdicts.md)), excluded a payment with a lock, and so every split payment that had offered a part.

**Fix:** That release counts the payment's own locks as its funds. The payer aborts the parts, waits for their refund, closes reservations and searches again.

**Rejected:** Keeping the parts. The failed search has ended, and a new one would have to adopt their routes, fees and failures.

**Test:** `split_row_closes_a_reservation_after_another_row_took_its_balance` in `tests/wallet/quotes.rs`.

**Cost:** If a relay leaves with an aborted part, the payment fails shortly before its deadline instead of at once.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
