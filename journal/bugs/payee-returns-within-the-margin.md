# A payment stayed committed if its payee returned within the margin (L5)

**Found by** a tester who checked a record of clients' requests.

**Symptom.** A payee restarted before the secret arrived, and had no radio contact for 66 days. With everybody in contact again, the payment stayed `committed` until day 90, and then failed.

**Cause.** Within the off-ledger margin the payee neither settled nor released. A peer could keep its receipt while the lock expires, and an earlier boot may have filed the proof.

**Fix.** Once every lock of the payment is pending at the ledger, the payee signs the proofs for the ledger alone. The new action `SettleAll` files all of them, or none if one lock is refunded.
The locks stay accepted until the outcome shows which. Meanwhile nothing else pays the payment or its series, and the invoice stays `checking` even after an abort.

| rejected | why |
| --- | --- |
| Release the locks | A delayed filing of a lost copy could still pay one part. It also fails a payment whose secret arrived in time and waited for a fence. |
| Settle as usual | A peer that forwards the actions (L9) gets the receipt, and the parts' claim expiries can differ. |

**Cost.** The payment needs one ledger visit of the payee itself. If a last relay stays off the ledger, its channel is not paid out before the claim expiry, and the payment is refunded then.

**Tests.** `late_commit.rs` in `lab/conformance`, and `payment_is_saved_when_its_payee_returns_within_the_margin` in `tests/wallet`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
