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
- At that time, 2% of the nodes that forge offers and drop cost 10 points at the counter and 23 of remote payments (seed 2), where merely dropping costs 0.4. Offers are not signed.
- In that generator's `lossy` town, asking for no token raised counter payments from 81.4 to 84.4. Doubling the timeout gave 82.7, and also duplicating link messages gave no more.

## A neighbor that also lies

That design believed the suspect: its claim of congestion, its report that a packet waits for a route, its unsigned reply to a search, and a useless
version of the packet, which made the next relay discard the copy. The lying kiosk cost 11 points of counter payments on seed 1 and 26 on seed 2; without the
lies it cost 0.1 on seed 1. So the report and the discarding are gone, replies are signed, and one reputation per neighbor counts only proofs.

**What proofs cost.** Switching them off on e78eebd gave 0.0 points and 3% of the median phone's bytes on `port-halder`, nothing measurable on another generator's `lossy`,
`thin` and `outage` towns, and 0.5 at the counter and 2.0 remote on its `burst`. Proofs are cheap. Avoiding an honest neighbor is not, and the excuses had prevented that.

Single runs or means of two; differences of a point are noise. `burst` runs to 1,700 s. The last column is the kiosk of seed 2 that drops everything.

| design, each on top of the last one kept | `burst`: counter / remote | cost of the kiosk |
| --- | --- | --- |
| e78eebd | 85.2 / 46.8 | 26.3 / 18.7 |
| no excuses, with longer timeouts (with the usual ones the run did not finish) | 74.4 / 33.7 | 0.3 / 2.0 with the usual ones |
| the first avoidance lasts 5 s, not 60, and only the second changes the map | 81.8 / 42.0 | 0.3 / 2.0 |
| a packet that follows its copy takes most of the blame back | 83.8 / 45.1 | 0.1 / 2.0 |
| claimed congestion leaves one copy in 8 s, and searches only around a silent neighbor | 83.9 / 48.1 | 0.4 / 1.7 |
| no relay discards a copy | 83.1 / 44.9 | 0.6 / 1.4 |
| from here with forwarding of first fragments, and proofs for queries and probes: no copies at all | 87.2 / 48.3 | |
| deliveries earn no forgiveness in advance (rejected) | 86.2 / 45.8 | 0.7 / 1.0 |
| they earn one loss; a busy mesh waits 3 s longer; a slow copy blames nobody (kept) | 86.8 / 47.3 | 0.9 / 1.0 |

- A search delays proofs, which starts more searches. A new customer's phone cannot tell a queue from a dropping kiosk, so claims still slow the detours, but cannot stop them.
- Proofs only for urgent packets and repeats saved 1% of the bytes. The kiosk then forwarded just those, and cost 4.1 / 6.1 instead of 1.3 / 5.1.
- Asking for no proof under congestion let a kiosk that marks the packets it forwards cost 12.9 / 11.6.
- Proofs for queries and probes took that kiosk from about 4 / 11 to 2.2 / 4.4, for 2% of the median phone's bytes. For counter payments' only, remote payments still lost 13.
- A node now counts as congested only by its own links and its channel peers' authentic packets. One forging kiosk had cost 2.8 points by claims in junk packets.
- `lossy` lost 0.9 points with about 15 false avoidances of 5 s, so a busy mesh avoids only from the second loss.
- Proofs for first transmissions on a lossy radio cost `lossy` 0.4 / 0.7 over five seeds, so only repeats ask for one there.

The price in honest towns was meant to fall, and has not. Counter / remote payments on time, and the median phone's kB an hour:

| town | runs | before (090eb6c) | after |
| --- | --- | --- | --- |
| `port-halder` | 2 | 90.6 / 85.0, 203 | 90.6 / 85.0, 204 |
| `lossy` | 4 | 88.2 / 87.6, 665 | 88.4 / 87.3, 666 |
| `burst` | 2 | 86.5 / 48.3, 763 | 86.4 / 47.6, 729 |
| `outage` | 3 | 82.3 / 78.1, 724 | 82.5 / 77.9, 737 |
| `thin` | 1 | 80.2 / 87.5, 1,094 | 80.4 / 86.2, 1,089 |

## False offers

2% of the nodes forge offers and drop, without their floods (`port-halder`, seed 1):

| defence | new kiosks every second | the same kiosks |
| --- | --- | --- |
| none | 51.0 / 63.7 | 4.3 / -0.3 |
| a kiosk's own bridge is unverified until the other end lists it | 36.9 / 53.4 | 1.3 / 1.4 |
| and a rate for each neighbor's new offers | 1.0 / 0.3 | 0.9 / 0.3, with new ones every 17 s |

Not built: signed offers. A hash chain can be replayed wherever its forger walks, and a challenge of each new route would add an estimated half to a phone's bytes.

## A neighbor that drops everything

The adapted double forwards five of six tracked packets, and so hid a regression against the plain one. After a first loss a neighbor was avoided for only 5 s, and later
remote locks never started a search. A neighbor that has lost a packet and then falls silent now counts as faulty. Seeds of 20 in which both payments of the seven-node test town are on time:

| double | before reputations | with them | with this rule |
| --- | --- | --- | --- |
| drops everything | 20 | 3 | 18 |
| also claims congestion, as a channel peer of the sender | not run | 0 | 0 |

In the one of the two remaining seeds that was traced, the dropped packets are the counter payment's queries, whose proofs are overdue only after 3 s. Letting any class start a trial search
around a silent neighbor gained nothing. In four honest towns, the rule moves the counter's share by at most 0.5 points.
