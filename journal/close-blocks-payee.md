# `prepare` reserved nothing after a close that the payee had not asked for

**Found by** testers of reservations and of the core. After a channel refill, or a restart while the wallet closed a reservation, `prepare` said for a day that it knew of no vendor.

**Cause.** The policy took every close that was not in its list of own closes for the payee's, and paused for a day. The list was in memory, and a closing first hop was never on it.

**Fix.** The funder reports `Effect::CloseRequested` when the beneficiary asks to close a reservation that is neither closing nor expired. Only that starts the pause. Storing the list was rejected: it misses the closes that the engine decides.
A vendor that closes its own channel sends the same request, so that still counts as its close (`tests/wallet/known_issues/funds.rs`). Telling the two apart needs a cause in the beneficiary's message.

**Test.** `preparation_reserves_again_after_a_channel_refill` in `tests/wallet/prepared_funds.rs`.

The on-time shares of three towns are in [the cost of the fixes](cost-of-the-fixes.md).
