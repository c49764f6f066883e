# Bridges of any length, between any number of components

## Problem

A phone keeps three routes, and a route to a foreign component has at most eight links. So nine phones between two kiosks formed no bridge, and neither did one phone among four kiosks
([found here](../bugs/host-route-after-a-stall.md)).

## Options

- **Higher limits** only move the cases, and each further route is advertised to every neighbor.
- **Rotating the third route** makes each bridge come and go, and every change floods a record.
- **Preferring components that are not yet reachable** oscillates: the bridge makes them reachable.
- **Passing the rest toward the home kiosk only** (chosen). The phones' homes divide a connected town into cells. If every kiosk learns of the cells that touch its own, the kiosks are
  connected too. That needs one message for each link toward the kiosk, and no broadcast.

Only the chosen option was built. A border must last 20 s before it is passed on, so that walking phones cause few; that time was not tuned.

## Result

Chains of up to 32 phones, 12 kiosks around one phone, and 40 random trees of 24 nodes are connected. The half-connected town gained 0.4 points at the counter and 5 in remote payments, in one run;
[the others](../measurements/mesh-fixes.md) moved within their noise.

## What remains

A phone more than 16 links from every kiosk has no home, so 33 phones in a row form no bridge. A distance vector needs some such bound to end its count to infinity.
A phone passes on 32 borders, so that one neighbor cannot fill a kiosk's map.

**Tests.** `long_chain_of_phones_bridges_two_kiosks`, `phone_bridges_many_kiosks`, `phones_with_three_kiosks_each_bridge_all_of_them`, `kiosks_of_a_random_tree_are_connected`.
