# A second recovery dated a returned proof too late

**Found by** a tester of the [previous fix](late-statement-refunds-a-held-hop.md), by reading which recovery it takes its time from. Fixed.

**Symptom.** A late statement showed that the last hop of a held lock was paid, and the operator left it undecided. A second recovery started after the claim expiry, and its end adopted the statement.
The earlier hop was refunded, and the relay lost the amount.

**Cause.** The proof counted as filed at the start of the *last* recovery. That is an upper bound for the lost filing, but each further recovery raised it.

**Fix.** A collected statement stores the start of the last loss before its collection, and its proofs count as filed then.

**Rejected.** Capping the time at the lock's claim expiry. It passes the test, but makes a proof timely that the pair exchanged after the expiry, which the previous fix had ruled out.

**Test.** `proof_in_a_statement_that_a_second_recovery_adopts_pays_every_held_hop` in `lab/conformance`.
