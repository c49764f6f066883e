# A payee released the lock of a payment that it showed as paid (V15)

**Found by** a code review, and reproduced in `lab/conformance`.

**Symptom.** A payee filed a proof at the ledger, which saved the payment, and lost its disk while its last hop was still open. The payer met a replacement of the invoice and returned the receipt.
The invoice showed `paid`, and the payee then released the lock. Its last relay kept the money.

**Cause.** A payee released every unresolved lock of a paid payment as a surplus attempt, also the one that the receipt is for.

**Fix.** A recovered lock with the receipt's own terms stays accepted. The payer returns the secret (P5), and the payee settles with the receipt that it has. There is no cost.

**Rejected.** Showing `paid` only after every channel has resumed would keep a till waiting for an absent peer.

**Test.** `open_lock_is_settled_although_its_receipt_has_returned_before_the_resume` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
