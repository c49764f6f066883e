# A ledger channel was priced with the fee of an unused hub channel

**Found by** a tester of payments under load.

**Symptom.** A payer had both kinds of channel with one hub. The quote said 0.20 and the payment cost 0.10. With a maximum fee of 0.10 it failed.

**Cause.** `add_funding_fee` took the maximum over all hub channels with the peer, whichever channel paid.

**Fix.** The router prices the [budget](several-definitions-of-spendable-money.md) that takes the lock, after the earlier parts. **Cost:** none.

**Test.** `quote_over_a_ledger_channel_omits_the_funding_fee_of_a_hub_channel`.
