# Nobody filed a wiped relay's proof after a long downtime

**Found by** a code review of the [postponed deadlines](ledger-downtime.md), and then reproduced on real processes.

**Symptom.** A relay paid 8.00 onward and lost its store, and the ledger was down for 120 days. It left 30 days for the proof, and the vendor visited in time. The relay got nothing.

**Cause.** A node [files for a peer](relay-loses-proof.md) only up to the signed claim expiry, and a payer deleted its proof then. Neither knew that the ledger had postponed it.

**Fix.** Such a filing has no end. A payer keeps its proof while its first-hop lock is open. The ledger alone decides whether a filing is in time.

A funder whose lock has ended also stops at the signed claim expiry, and that is safe. It learns that this time has passed only from the answer to a visit, and that visit has filed its claim
(`funder_files_its_claim_until_a_postponed_claim_expiry`).

**Rejected.** Sending the postponements in each view: a second copy of the rule, for a few bytes per boot.

**Cost.** Each boot files the settled locks that an idle channel has not dropped, also after day 90.

**Tests.** `ledger_downtime::relay_that_lost_a_settlement_is_paid_after_a_downtime_longer_than_the_claim_period`, and `filings::saved_payer_files_the_proof_until_a_postponed_claim_expiry` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
