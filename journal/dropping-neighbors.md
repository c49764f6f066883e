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

- Each copy reached relays that had not seen the packet, and they copied it again: one unconfirmed packet flooded the town.
- A destination discards a second replica unread, so nobody confirmed it. Those were 85% of the overdue packets.
- With only local detours, distant kiosks timed out on the longer path and sent copies of their own. The raised cost tells them, and lets phones bridge the gap.
