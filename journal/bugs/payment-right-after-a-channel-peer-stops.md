# A payment that needed prepared money failed right after a channel peer stopped

**Found by** a code review of [the fix for channels out of reach](unreachable-money-in-the-policy.md).

**Symptom:** One of two channel peers had just gone off. A payment that the other channel covered only with its prepared money failed: with a short timeout, or after 14 s if its lock had gone to the stopped peer.

**Cause:** The release counted the stopped peer's channel until its link timed out. A [second release](batch-beside-a-channel-out-of-reach.md) came only after a failed search, and counted the unanswered lock as paid.

**Fix:** If a search is undecided after 2 s, or a quarter of its time, and depends on a channel peer that it has not heard, the payer sends echo requests. After as long again it counts only the channels of peers
that it has heard. The search keeps running, and takes the returned money.

**Rejected, without a trial:** An echo before the search, which adds a round trip to payments that need none. A release for every slow search, which would spend prepared money although the other channel works.

**Tests:** `payment_takes_prepared_money_right_after_a_channel_peer_stops` and `payment_takes_prepared_money_while_its_lock_waits_for_a_stopped_peer` in `tests/wallet/second_channel.rs`.

**Cost:** Such a payment took 1.1 s with `--timeout 3`, and 4.1 s by default. A peer that is merely that slow can cause a needless close; the reservation is reopened if its money stays unused.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
