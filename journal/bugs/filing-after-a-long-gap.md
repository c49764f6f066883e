# A short visit after a ledger downtime filed no proof

**Found by** a tester who checked records against the promises.

**Symptom.** A relay paid 40.00 onward and lost its store. The ledger was down for 10 days, and the payee was online for 30 s on days 29, 68 and 97. The relay was never paid.

**Cause.** A node chooses its [filings for a peer](relay-loses-proof.md) by the time of its previous visit, which it assumed to be at most 30 days old. The next periodic visit came 120 s later.

**Fix.** A node with a channel visits again at once if the ledger's time has advanced by more than 30 days. That also covers claims and a payer's proofs.

**Rejected.** Marking these filings as urgent, which would miss the payer's.

**Cost.** One more visit after such a gap.

**Test.** `ledger_downtime::proof_that_became_due_since_the_last_visit_is_filed_before_the_next_periodic_one`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
