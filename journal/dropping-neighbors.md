# Routing around a neighbor that acknowledges and drops

**Problem.** The kiosk next to the busiest vendor took counter payments from 88% to 69% by dropping what it carried. Probes cannot find such a node, since it can forward
just those. Every payment packet already held the hash of a token that only its ends know, so the token now returns along the path, as in Castor.

Counter payments on time in `port-halder` (1,260 nodes, seed 1), single runs:

| design | no attacker | that kiosk drops | median phone without an attacker, kB an hour |
| --- | --- | --- | --- |
| every relay copies every overdue packet, copies and announcements included | 17.4 | 18.3 | 15,214 |
| only payment packets; searches have a rate | did not finish | | |
| a copy is never copied (first 240 s) | 92.7 | 87.2 | 421 |
| packets with replicas need no token | 92.6 | 88.8 | 275 |
| a kiosk raises the cost of the edge in its record | 92.6 | 91.6 | 271 |
| later, with onions | 92.1 | 91.2 | 258 |
| first searches cover 4 links, and only for counter payments | 92.1 | 90.9 | 232 |
| a source with a lossy radio asks for no token | 92.6 | 90.4 | 233 |

- Each copy reached relays that had not seen the packet, and they copied it again: one unconfirmed packet flooded the town.
- A destination discards a second replica unread, so nobody confirmed it. Those were 85% of the overdue packets.
- With only local detours, distant kiosks timed out on the longer path and sent copies of their own. The raised cost tells them, and lets phones bridge the gap.
- Wide first searches were mostly false alarms: in another generator's `burst` town the median phone sent 1,119 kB an hour with them and 771 kB without.
- Still open: 2% of the nodes that forge offers and drop cost 10 points at the counter and 23 of remote payments (seed 2), where merely dropping costs 0.4. Offers are not signed.
- In that generator's `lossy` town, asking for no token raised counter payments from 81.4 to 84.4. Doubling the timeout gave 82.7, and also duplicating link messages gave no more.
