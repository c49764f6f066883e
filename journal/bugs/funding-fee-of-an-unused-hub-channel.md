# Open: a ledger channel is priced with the fee of an unused hub channel

**Found by** a tester of payments under load.

**Symptom.** A payer had both kinds of channel with one hub. The quote said 0.20 and the payment cost 0.10. With a maximum fee of 0.10 it failed.

**Cause,** by a reading of the code. `add_funding_fee` takes the maximum over all hub channels with the peer, whichever channel pays.

**No fix was tried.** The router could price the channel that `select_balance` chooses.

**Test.** `quote_over_a_ledger_channel_omits_the_funding_fee_of_a_hub_channel` is expected to fail.
