# `prepare` reserved nothing after a close that the payee had not asked for

**Found by** testers of reservations and of the core. After a channel refill, or a restart while the wallet closed a reservation, `prepare` said for a day that it knew of no vendor.

**Cause.** The policy took every close that was not in its list of own closes for the payee's, and paused for a day. The list was in memory, and a closing first hop was never on it.

**Fix.** The funder reports `Effect::CloseRequested` when the beneficiary asks to close a reservation that is neither closing nor expired. Only that starts the pause. Storing the list was rejected: it misses the closes that the engine decides.
A vendor whose own channel closes sends `LastHopClosing` in place of that request, which starts no pause. The status is only on the wire, so no record changes.

**Test.** `preparation_reserves_again_after_a_channel_refill` in `tests/wallet/prepared_funds.rs`, and `reopened_reservations::preparation_reserves_again_after_the_vendor_refills_its_channel`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
