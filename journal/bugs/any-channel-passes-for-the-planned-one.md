# Any channel of a pair passed for its planned one, also a closed one

**Found by:** a tester of the town's tools.

**Symptom:** A channel of 1.00 was listed as the planned one of 25.00, and its wallet as ready. After a settlement, `ledger setup` and `town join` called closed channels opened.

**Cause:** The wallet and the ledger's summary asked only whether the pair ever had a channel. `ledger setup` printed the roster's counts.

**Fix:** `town join` shows `replaced` and `closed`. `town check` names a smaller deposit as `unused_deposit` while the account has money for a refill. `ledger setup` counts by the ledger's state. A refill by `town join` lost: the consent covers one opening, and no later amount.

**Cost:** The API's planned channel has two more states. A roster still opens only a pair's first channel, so a settled town opens the next ones with `channel open`.

**Tests:** `own_channel_with_a_planned_peer_is_named_until_it_is_refilled`, `settled_channel_is_reported_as_closed`.
