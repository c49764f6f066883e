# A wallet restored in an outage showed a closed channel as closing

**Found by** the review of [the fix that sends such a channel's certificate](reservation-on-a-closed-last-hop.md), as its cost.

**Symptom.** The ledger has paid out a channel with a pending lock. One end is then restored from its phrase while no node reaches the ledger. It lists the channel as closing, with its opening balance as an estimate.

**Cause.** The peer holds the outcome only from its own account view, which it does not keep and which shows its other channels. The ledger signs a single channel's outcome only for a forwarded request (L9).

**Fix.** For the ledger's recovery, each end now keeps the ledger's signed statement of a close (X2). The peer sends it with its answer to a channel query.
The wallet takes it like a forwarded outcome of an earlier boot: it shows the channel as closed, and decides no pending lock by it.

**Test.** `recovery::frozen_channels::wallet_restored_in_an_outage_shows_a_closed_channel_as_closed` in `tests/wallet`.
