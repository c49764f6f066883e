# A quote failed right after a channel peer stopped, and its payment succeeded

**Found by** a tester of [the same fix for payments](payment-right-after-a-channel-peer-stops.md).

**Symptom:** One of two channel peers had just stopped. A quote that the other channel covered only with prepared money failed with `timeout`. The payment then succeeded.

**Cause:** A quote predicted the release at its start, while the stopped peer's channel still counted, and waited for that peer until its deadline.

**Fix:** A quote does what its payment would. After 2 s it sends echo requests to the channel peers that it has not heard, and after 4 s it counts the reservations that replace the silent ones. The search keeps running.

**Not enough:** Only adding that money. The live route's probe then waited for the deadline of the stopped peer's, and the quote gave up first. The search now probes at once.
A new round of echoes along the reservations at 2 s broke the [second search](second-channel-without-a-route.md) now and then: that starts at the same time, and needs an answered round.

**Rejected, without a trial:** A second search after the `timeout`, which would exceed the 10 s that clients allow a quote. Counting prepared money in every slow quote: if a later relay has stopped,
the payment keeps its lock there and closes nothing, so its quote would pass wrongly.

**Test:** `quote_counts_prepared_money_right_after_a_channel_peer_stops` in `tests/wallet/second_channel.rs`.

**Cost:** Such a quote takes over 4 s.
