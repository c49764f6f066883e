# A payee refused the second part of a saved payment (M2, L5)

**Found by** a tester of the core, on real processes.

**Symptom.** A payee lost its store between two parts. The second part's relay was out of radio range, and visited the ledger. The payment stayed `saved`, and the payee had 50.00 of 80.00.

**Cause.** The relay's forced close (L4) shows the payee the lock on day 60, which is also the day from which the payee signs no receipt (L5).
The models heal every link before any time passes. In the fault search an absent node never visits the ledger, and the checker excused any absent node on any part's route.

**Fix.** The margin applies only to a set's first receipt. It keeps the payee from giving away a receipt that it cannot enforce, and the payer already has one. There is no cost.
The checker now excuses only an absent or dishonest payer, or last relay of a part that did not settle.

**What remains.** The payee needs the lock, which only its last relay holds unless [an old store has it](part-without-a-fence.md), and the secret, which only the payer holds. If either stays away until the claim expiry, no rule can pay that part.

**Tests.** `part_of_a_saved_payment_is_settled_after_its_relay_forces_the_close` in `tests/wallet`, and
`part_of_a_saved_payment_is_settled_within_the_margin_of_its_claim_expiry` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
