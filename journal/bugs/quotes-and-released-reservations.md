# A quote and its payment disagreed on the reservations to close

**Found by** a tester of the protocol, with a reservation on a path of two kiosks.

| Symptom | Cause | Fix |
|---|---|---|
| A quote passed, and its payment failed at the second hop; without the quote it was paid | The quote planned its closes with the default fee limit, and the payment with the lower quoted fee | One function gives both the amount to take back. The payment also waits up to 4 s for its closes to finish |
| A quote refused the last cents that the payment paid | A close also returns the later relays' fees to each hop, and the funder knew only their sum | The policy's record keeps each relay's fee |

Planning with the quoted fee alone was rejected: the quote does not know it yet. A reservation from release 0.3 has no fees on record, so its quote can still be short by them.

**Tests.** `tests/wallet/prepared_funds.rs`. **Cost:** a quoted payment within 5% of the free balance closes a reservation, as an unquoted one did.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
