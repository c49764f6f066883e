# Open: a part of a saved payment is refunded although every node visits the ledger

**Found by** a tester's check of clients' records, on real processes.

**Symptom.** A payee settled two parts, and lost its disk when only one settlement had been delivered. That one saved the payment. The payee then reached only the ledger for about 170 days,
which refunded the other part to the payer. No relay lost money.

**Cause.** The close shows the payee its lock, but the secret comes only in a message from the payer (M3). The [signatures in a receipt](relay-loses-proof.md) do not help, since the payee sends none before every part is countersigned.

| option | verdict |
| --- | --- |
| The payee derives a part's secret from a settled one's | No. It could also derive those of aborted parts, and take more than the amount. |
| A saved payer files the secrets and the receipt, sealed for the payee, while a part's first hop is open | Should work for a payee that visits between L4's close and the claim expiry. It needs a new ledger record, action and answer, and was not attempted for lack of time. |

**Test.** `saved_payment_is_paid_whole_although_its_wiped_payee_reaches_only_the_ledger` in `lab/conformance` is expected to fail.
