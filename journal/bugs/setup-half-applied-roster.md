# A roster passed its dry run and was half applied

**Found by** a tester of the operator's commands. A longer roster changed a one-sided deposit. The run created two homes and 45.00, and then failed at the
ledger.

**Cause.** The checks knew channels only from statements, which omit a deposit of zero and do not name the peer.

**Fix.** The checks read each account's channels. They also cover the ledger's other reasons to reject: a channel that the pair opened itself, the limit of
4,096 channels, and a taken address. `addresses.csv` is written before any money, and a failure after the first change exits with 4. One atomic request was
rejected: a town does not fit in one, and the homes are files.

**Test.** `rosters::changed_one_sided_deposit_is_refused`, `pair_that_opened_its_own_channel_is_refused`, `roster_past_a_limit_is_refused`. **Cost.** One more
request for each account.
