# A late statement paid one hop, and the expiry refunded the others

**Found by** a tester of the [recovery](../decisions/ledger-recovery.md), by reading how an adoption files proofs. Fixed.

**Symptom.** A payee filed a proof, and only the payee saw the payout before the ledger lost it. It returned that statement after the claim expiry, while the locks were still held.
The operator adopted it and resumed the locks. The payee's hop was paid, the earlier hop was refunded, and the relay lost the amount.
An operator who resumed the locks before adopting the statement got the same result.

**Cause.** An adoption filed the proof at the current time, which was too late. And a wallet counts as heard once its statements are collected, although they are not yet decided.
The models' operator adopts each statement at once and before any lock, so no search reached either order.

**Fix.** While a lock is held, a returned proof counts as filed at the recovery's start. A lock cannot be decided while an undecided statement shows it.

**Rejected.** Letting every returned proof count as timely. An outcome also shows locks that the pair settled after the expiry, and such a proof would pay a relay's outgoing hop after its incoming one was refunded.

**Tests.** `proof_in_a_statement_that_is_adopted_after_the_claim_expiry_pays_every_held_hop` and `held_lock_is_not_decided_before_the_statement_that_shows_its_lost_payout` in `lab/conformance`.
