# A replaced part was paid although its receiver had released it (M1b)

**Found by** a tester of split payments, by reading when a submission is repeated. 20,000 random schedules had missed it.

**Symptom.** With all nodes honest and one old disk, a payer lost 17 for a payment of 10, or a relay lost 6.

1. A node forces the close of an idle channel. Its peer does not know that yet, and offers it a part.
2. The node releases the part, as L8 allows. The payer replaces it under the same secret, and the payment is saved.
3. The peer boots from a backup in which the part is still unanswered, and declares it to the ledger (L7).
4. The window ends before the node's next ledger sync, so the part becomes pending. The filed proof of the set pays it.

**Cause.** M1b let a released part be replaced under the same secret. That assumed that a signed release reaches the ledger before the payout, on every hop, which the payer cannot check.
With a secret per part the question never arose, since no proof of a released part existed.

**A first fix failed.** Under a rule M1e, the closing end reported the cause `closing`, and only that cause aborted the set. But a report is no evidence. An honest relay still lost 5 in two tests:
in one an earlier relay replaced the report, and in the other a rebooted payee refused the part for its invoice, and named that cause.

**Fix.** The failure of any signed part aborts its set, so the payer never reveals the secret of a part that it has seen released. M1e and its cause are deleted.
The engine reports each other part to the router only after its refund. The router can then lock the same balance again, and counts neither a failure nor an attempt.

| rejected | why |
| --- | --- |
| Only a report that the channel was not closing permits a replacement | An earlier relay can write such a report in its own name. |
| The end freezes the channel instead of refunding | Every lock that crosses a close would wait for the ledger, and the hops before it too. |
| The ledger pays no declared lock to an end that consented as idle | A relay that has forwarded the lock and lost its disk gives the same consent, and L7 exists for it. |

**Cost.** A payment whose parts all arrive is unchanged. One that meets a full channel also waits for the refund of its other parts. These are virtual times until `saved`, on routes with one relay:

| parts | delay of a link | replacement | new set |
| --- | --- | --- | --- |
| 2 | 5 ms | 90 ms | 126 ms |
| 4 or 12 | 5 ms | 90 ms | 148 ms |
| 2 | 200 ms | 2.8 s | 4.0 s |
| 4 or 12 | 200 ms | 2.8 s | 4.8 s |

A town of 12 kiosks and 200 phones ran 300 payments that no single channel covered, in bursts of 30, with four seeds. Of the 1,200, 812 were saved with replacement and 817 with new sets.
The median was 0.4 s in both, and the worst 99th percentile rose from 1.5 s to 1.7 s. Routes that carry messages without a live path were not measured.

**What remains.** A payer and a payee who collude can prove any lock, as before. That costs a relay only within a [limit](../../docs/promises.md#limits): it has lost its disk, and its peer closes with an older state.

**Tests.** `released_parts.rs`, `split_retries.rs`, and the model `split-released-after-submission` with the defect `ReplaceReleasedPart`.
