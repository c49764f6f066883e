# A purchase failed on a channel that the payer's own reservation filled

**Found by** a tester of [the fix for channels without a route](second-channel-without-a-route.md).

**Symptom:** With a second channel, 44.00 to the vendor at which 9.05 was prepared failed with "its channel is full". The vendor could receive 48.00.

**Cause:** The second release followed only a failure of the payer's own hop. A reservation locks money on every hop, and the diagnosis names the last one first.

**Fix:** It also follows a lack of liquidity on any hop to which it returns money. The quote took 2.4 s, and the payment 4.1 s.

**Rejected, without a trial:** A second quote after every lack of liquidity, which delays refusals that no release can avoid.

**Test:** `purchase_takes_the_money_prepared_at_its_vendor_beside_a_channel_without_a_route` in `tests/wallet/second_channel.rs`.

**Cost:** If the hop stays too small, the refusal takes two searches.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
