# A ledger that had been down ended disputes at its start

**Found by** a review of the documented limits.

**Symptom.** A payer closed with an old state, and the ledger was then down for 60 days. It paid that state out before the payee could visit, which reversed a saved 10.00.
Claims on pending locks expired in the same way.

**Cause.** The deadlines counted time in which no visit was possible.

**Fix.** The ledger stores each gap above 7 days in its own time. A deadline that had not passed at the gap's start takes effect later by the gap's length, and at most 30 days after its end, or [90 for a claim](claim-period-after-a-downtime.md).
Nodes see the postponed end of a window.

This is safe for a relay. A longer window equals a close that was forced later, which a peer can always choose. The postponed claim expiry depends only on the signed one,
so a filing is in time for every hop or for none, whenever each channel closes. A deadline that has passed never moves.

| rejected | why |
| --- | --- |
| Stopping the ledger's clock | Nodes check their own clocks and the dates of locks against its signed time. |
| Editing the stored disputes and pending locks | The lock of a channel that is still open would expire before that of the next hop, and the relay would lose it. |
| A new 30 days after every downtime | A ledger that is down for 8 days in each month would end no dispute. |

**Tests.** `tests/wallet/ledger_downtime.rs` and `crates/ledger/tests/ledger/downtime.rs`. A suspicion that payments stay `committed` after a downtime of 95 to 110 days was not confirmed,
in 120 variants in `lab/conformance` (`ledger_downtime.rs` keeps eight) or in four runs on real processes.

**Cost.** One record for each downtime. A payout or refund that waits for an absent node comes up to 30 or 90 days after the restart, instead of at once.

**Still open.** Shorter downtimes count, and so does time in which the ledger runs but no node can reach it: it cannot tell that from an absent node
(`known_issues::saved_payment_survives_a_dispute_window_without_the_ledger` in `lab/conformance`).
