# A quote fails right after a channel peer stops, and its payment succeeds (open)

**Found by** a tester of [the same fix for payments](payment-right-after-a-channel-peer-stops.md).

**Symptom:** One of two channel peers has just stopped. A quote that the other channel covers only with prepared money fails with `timeout` after 8 s. The payment then succeeds.

**Cause:** A quote predicts the release at its start, while the stopped peer's channel still counts, and waits for that peer until its deadline.

**Not fixed; these options were not tried:** A second search after the `timeout` would exceed the 10 s that clients allow a quote. A whole fix checks for silent peers during the quote, and then restarts its search.

**Test:** `quote_counts_prepared_money_right_after_a_channel_peer_stops` in `tests/wallet/known_issues/prepared_funds.rs`, which is expected to panic.
