# A channel to the gateway itself missed its window

**Found by** a tester of refills and gateways.

**Symptom.** A newcomer's queued proposal to the gateway did not open in a window of two minutes.

**Cause.** The gateway synced before it forwarded the proposal. It ignored the hint because it was online, and synced again 120 s later.

**Fix.** An online node syncs for a hint whose sender uses a gateway, within the same rate limit. Taking every hint lost, since it adds syncs on an ordinary day.

**Cost.** One sync for each such hint.

**Test.** `channel_to_the_gateway_opens_in_the_window_that_delivers_its_proposal`.
