# A payee forgot a late secret at a reboot (P12, L5)

**Found by** a tester of the payee's fixes.

**Symptom.** A payee got its secret on day 66 without the ledger, and restarted after the payer had left. The ledger refunded the committed payment on day 90.

**Cause.** The proofs for the ledger existed only in memory, and nothing stored their secrets. While a part's channel was not closed, the payee kept neither.

**Fix.** The payee stores these secrets like those that wait for a fence. Every boot and every close handles them again. They are deleted when the ledger has paid or refunded the locks.

**Rejected.** A record of the proofs needs a new format, and does not cover the channel that is not closed.

**Cost.** One more record for a commit within the margin.

**Tests.** `late_secret_is_taken_after_a_reboot_without_the_payer` in `tests/wallet`, and `late_secrets_are_*` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
