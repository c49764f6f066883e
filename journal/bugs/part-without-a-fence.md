# A payee held a part's lock, secret and receipt, and let its claim expire (P12)

**Found by** a tester of [the fix for parts within the margin](part-within-the-margin.md), on real processes. Release 0.3 has it too.

**Symptom.** A payee settled one of two parts, and was restored to a store that held both locks. The other part's relay stayed away for 102 days. The payment was `saved`, and the payee had 30.00 of 80.00.

**Cause.** Each part needed its own fence. Without the relay only the ledger gives one, after the payout. L4 forces the close on day 60, so the window ends after the claim expiry on day 90.

**Fix.** Once the set has a receipt, a part on a frozen channel needs no fence before the payout, and its proof is filed at once. The payer owes the part, and the payee shows
it as paid only by the ledger's outcome. There is no cost. The checker no longer excuses an absent last relay if the payee accepted the part after its last disk loss.

**Rejected.** No fence at all after the first receipt. An open or paid-out channel can get its fence in time, which also keeps the proof of a refunded lock from the peer.

**Tests.** `old_store_claims_the_part_of_a_saved_payment_without_its_relay` in `tests/wallet`, and `restored_payee_files_the_part_of_a_saved_payment_without_its_relay` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
