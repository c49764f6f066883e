# A payee refused every retry after its late proofs had expired (S11, L5)

**Found by** a tester of the payee's fixes.

**Symptom.** A batch row's payee got the secret on day 78, and reached the ledger on day 96. The row failed, and the payee refused each rerun.

**Cause.** Signing the proofs closes the payment's series, and the refund did not reopen it.

**Fix.** When the ledger has refunded the last pending lock and paid none, the payee records the payment as closed unpaid. That reopens the series unless another of its payments has a receipt. Only the ledger can have seen these proofs.
A boot repeats this for the stored secrets, since a crash can leave the refund in the channel list alone.

**Rejected.** Closing the series only at the payout would let a retry be paid while the proofs are in transit.

**Cost.** Up to three writes at such a refund, and a scan of the stored secrets at each boot.

**Tests.** `retry_is_paid_after_*` in `tests/wallet` and `lab/conformance`. The first reads the payee's store, to be sure that the secret has arrived.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
