# A payer aborted its own saved payment (P5)

**Found by** a tester of the core, on real processes.

**Symptom.** A payee filed its proof, the ledger paid an earlier hop with it, and the payment was `saved`. The payee lost its store, and then released the lock. The relay kept 20.00.

**Cause.** The payee recovered the open lock and sent its accept. A payer aborted the accept of any finished payment, except for the parts of a split one.

**Fix.** A payer never aborts the attempt of its receipt. If a settlement saved the payment, it stores the secret, and answers such an accept with it. [So it does](reverted-settlement.md)
after the payee's own receipt. For a payment of an earlier release the payer stays silent, and the filed proof pays the lock at the close.
Silence alone was rejected: it holds the lock for 60 days and closes the channel.

**Cost.** One record with a hash and a secret for each such payment, in a commit that is made anyway.

**Tests.** `payer_does_not_abort_a_payment_that_a_filed_proof_has_saved` in `tests/wallet`, and
`payer_that_a_filed_proof_has_saved_returns_the_secret_to_a_wiped_payee` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
