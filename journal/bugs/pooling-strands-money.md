# Pooling stranded a phone's money

**Found by** a tester of refills.

**Symptom.** With `pool_funds`, a phone closed its only route to a kiosk and opened none. Another deposited everything at a kiosk that was off. A third emptied its account after one reset connection.

**Cause.** The policy closed channels before it had a destination, counted every kiosk channel that was not closed, and took one failed sync for an outage.

**Fix.** A phone pools only into a channel that has resumed and whose kiosk has a live path, after its direct syncs have failed for an hour. It no longer closes a channel to fund a proposal, and proposes none.
Keeping the proposal, with a second route as its condition, would have left [the false kiosk](deposits-with-strangers.md) open.

A closed channel's money is still unusable until a later window. A phone whose kiosk channel is empty pays nobody meanwhile.

## Cost

A phone without a kiosk channel no longer pools, and its peers keep their channels with it. A boot restarts the hour.

`storm --seed 7` with 105 nodes and `add_uplink.py`, one run each with seed 1 and no drain:

| counter payments on time, % | day 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| pooling before the fix | 79.7 | 73.3 | 75.9 | 70.1 | 70.7 | 67.5 |
| after it | 80.9 | 76.2 | 74.8 | 64.4 | 67.8 | 59.7 |
| no pooling | 80.3 | 77.1 | 72.8 | 64.9 | 67.3 | 58.3 |

Over the six days, counter payments fell from 72.9% to 70.6%, and remote ones rose from 77.8% to 80.4%. **In this town, pooling has lost nearly all of its gain:** without it, the counter share is 70.1%.
The likely cause is the removed proposal; no run separated it from the other conditions. Proposals to kiosks that the roster vouches for might win the late days back.

**Tests.** `no_pooling_step_makes_a_payable_vendor_unpayable`, `pooling_keeps_the_only_route_to_a_kiosk`, `pooling_deposits_nothing_at_a_kiosk_that_is_off`, `pooling_does_not_start_after_one_failed_sync`,
`phone_proposes_no_channel_to_a_stranger_that_has_opened_one_with_its_peer`.
