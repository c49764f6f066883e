# A replaced part was paid although its receiver had released it (M1e)

**Found by** a tester of split payments, by reading when a submission is repeated. 20,000 random schedules had missed it.

**Symptom.** With all nodes honest and one old disk, a payer lost 17 for a payment of 10, or a relay lost 6.

1. A node forces the close of an idle channel. Its peer does not know that yet, and offers it a part.
2. The node releases the part, as L8 allows. The payer replaces it under the same secret, and the payment is saved.
3. The peer boots from a backup in which the part is still unanswered, and declares it to the ledger (L7).
4. The window ends before the node's next ledger sync, so the part becomes pending. The filed proof of the set pays it.

**Cause.** M1b assumed that a signed release reaches the ledger before the payout, from either end. An end that only refunds has made its last submission already,
so its peer's disk holds the only copy that can arrive in time. With a secret per part that was harmless, since no proof of a released part existed.

**Fix.** Such an end reports the cause `closing`, and the payer aborts the set. The next set has another secret. The report is sealed for the payer, so this works on every hop.

| rejected | why |
| --- | --- |
| The end freezes the channel instead of refunding | Every lock that crosses a close would wait for the ledger, and the hops before it too. |
| The ledger pays no declared lock to an end that consented as idle | A relay that has forwarded the lock and lost its disk gives the same consent, and L7 exists for it. |
| Any release aborts the set | Each retry would wait for the refund of every other part. |

**What remains.** A node before the offerer can damage the report, and the payer then replaces the part. A payer and a payee who collude could always prove a released lock.
Either needs the offerer's lost disk and its peer's close with an older state, which is a [limit](../../docs/promises.md#limits).

**Test.** `filed_proof_does_not_pay_a_part_that_was_released_after_the_last_submission`.
