# A refusal names the fee of another amount

**Found by** a tester of the wallet page, in Chromium and with the commands. 0.3 does the same.

**Symptom.** A channel holds 50.00, and its relay charges 10% and 0.02. Payments of 46.00, 48.00 and 50.00 are all refused "with the relays' fee of 4.56", which is that of 45.44.
The last "needs 54.56", but costs 55.02. The refusal itself and the amount that can be paid are right, and no money moves.

**Cause.** `find_unaffordable_fee` in `crates/routing` adds up the fees of spending every own channel. `explain_insufficient_funds` omits that fee only for an amount above the balance.

**First left open.** It was found too late for a fix to be attempted. The message could omit the fee and the sum whenever they come from that function.
Pricing the whole amount there is no mere change of text, since quotes compute with that fee too.

**Fix.** The function still decides by the fees of spending every channel, but reports the fee of the flow with the missing amount added to its cheapest part. A batch's forecast adds up
that fee, so it is now right too. Omitting the fee would have hidden a relay's base fee above the whole balance, which another test expects to be named.

**Test:** `refusal_names_the_proportional_fee_of_its_own_amount` in `lab/testnet/tests/testnet/quotes.rs`.
