# Three verdicts went by a wrong fee

**Found by** testers of the wallet and of the tools.

| Symptom | Cause | Fix |
|---|---|---|
| `pay --all --quote` passed, and the payment failed with `fee_too_high` | The quote took the default fee limit of the largest possible amount | It checks the limit of the amount that it finds |
| A failure named the balance as the relays' fee | The diagnosis capped each fee at its channel's balance | It reports the fee |
| `pay-all` started although amounts and fees exceeded the funds | The forecast stopped after 20 failed quotes, and counted no fee for a failed one | Only a dry run stops. A recipient without a quote counts with the lowest fee among the other relayed rows, scaled down to its amount |

Counting the fee limit for such a recipient was rejected: it refuses batches that fit.

**Tests.** `tests/wallet/fee_verdicts.rs`. **Cost:** a batch that nearly exhausts the funds quotes every row first, which takes seconds for each absent recipient.
