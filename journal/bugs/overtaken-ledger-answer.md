# A late answer of the ledger reopened a closed channel (L9)

**Found by** a tester of the core, on real processes.

**Symptom.** `channel list` went from `closed` back to `disputed`, and a refunded lock came back. After a restart the payee signed its receipt, and the relay kept the money.

**Cause.** An outcome that the peer passes on can overtake the node's own running visit. Only those outcomes were ordered; a visit's answer replaced any listing.

**Fix.** Both use one order, the sum of the payouts. An older answer leaves the listing alone, and the account keeps the newer payout. The ledger fence needs this too: it is
only as good as the outcome that came with it. Discarding the whole answer was rejected, since it may confirm a client's request. There is no cost.

**Tests.** `delayed_ledger_response_does_not_reopen_a_closed_channel` in `tests/wallet`, which fails on release 0.3, and
`delayed_answer_does_not_replace_a_newer_outcome_from_the_peer` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
