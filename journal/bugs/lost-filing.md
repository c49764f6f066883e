# A running node did not repeat a filing that the ledger had lost

**Found by** a code review of [void incoming channels](void-incoming-channel.md), and reproduced in `lab/conformance`.

**Symptom.** A relay filed a proof, and the ledger was restored from an earlier backup. The previous hop stayed away. When the relay's close ended, the claim had expired, and the relay lost the payment.

**Cause.** A node remembers until its next boot which filings the ledger has confirmed, and omits them from its visits.

**Fix.** It forgets them when a view reports another loss time, and visits again.

**Rejected.** Filing at every visit, which costs bytes without any loss.

**Test.** `old_ledger::relay_repeats_a_filing_that_the_ledger_has_lost`.

**Cost.** One more visit after an accepted loss.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
