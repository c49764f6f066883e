# Open: a wallet restored in an outage shows a closed channel as closing

**Found by** the review of [the fix that sends such a channel's certificate](reservation-on-a-closed-last-hop.md), as its cost.

**Symptom.** The ledger has paid out a channel with a pending lock. One end is then restored from its phrase while no node reaches the ledger. It lists the channel as closing, with its opening balance as an estimate.

**Cause.** The peer holds the outcome only from its own account view, which it does not keep and which shows its other channels. The ledger signs a single channel's outcome only for a forwarded request (L9).

**No fix was tried.** The peer's unsigned word would let it choose the payout that the wallet shows. A signed outcome in each view, stored by both ends, needs a new record and a signature for each closed channel.

**Test.** `known_issues::closed_channels::wallet_restored_in_an_outage_shows_a_closed_channel_as_closed` in `tests/wallet` is expected to fail.
