# A payee settled a lock that it had released, at its relay's cost (L10)

**Found by** a tester of the [ledger fence](ledger-fence.md), on real processes. That fix caused it; release 0.3 does not have it.

**Symptom.** A relay got the payee's release, refunded the payer, and lost its store before the payee had the countersignature. The payee restarted, and their channel closed
with the lock pending. The payer repeated its secret, the payment was `saved`, and the relay paid all 20.00 of it.

**Cause.** The close voided a stored release, in case a later copy of the store had settled another part. But a stored list may have been delivered.

**Fix.** A store that shows its own release of a lock signs no first receipt for it. A whole lock is released again at the ledger. A part's release is withheld until the
payer answers. The payee settles it if a receipt of the set exists. It releases it on an abort, or on secrets that find every part open and fenced.

**Rejected.** Repeating every release. A payee that is wiped, settles one part and is then restored would refund the other part of a saved payment.

**Cost.** None beyond the fence's. A whole lock no longer waits for its payer.

**Tests.** `restarted_payee_gives_no_receipt_for_a_release_that_its_relay_has_lost` in `tests/wallet`, and `release_that_a_wiped_relay_has_passed_on_is_never_settled` in `lab/conformance`.
No exhaustive model had combined a timeout, a close and faults of two nodes. `lost-release` and `split-lost-release` do, and both find a wrong balance without the fix.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
