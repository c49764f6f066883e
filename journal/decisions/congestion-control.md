# Congestion control in the mesh

## Problem

On cdf1f41, 2,400 remote payments in two minutes took the counter payments of another generator's `burst` town from 90% on time to
25%, and to about 60% twelve minutes later. `payday` (seed 1) fell from 87% to 56%, and was at 75% ten minutes later.

**Roofline.** At the middle of the burst, 1,445 of those payments have a live route. On shortest paths each crosses 25 links, and the
busiest link is crossed 1,058 times. At 1.1 kB per crossing that is 93 s of a 100 kbit/s link, and their deadlines allow 270 s. So the
payments fit, and everything else does not. The bytes on links with a standing queue were then counted by kind.

All figures are single runs, and differences of two points are noise. They are from before routing state was signed and locks
were wrapped in onions, unless they say otherwise.

## What filled the links

| finding | change | effect by itself |
| --- | --- | --- |
| Queries and probes of remote payments were 44 to 55% of the congested links. They had a low class, but a frame cannot be preempted, so they doubled every hop of a counter lock | they fill a link only in part, and are not diverted | next table |
| A replica for a flat phone was routed across town 12 times: at each change of the map, and by each kiosk that a carrier passed | a replica that the directory has looked up in vain waits for the phone's return | with the next row, a third as many routed copies |
| A phone took the kiosks of which it had the oldest ages for unreachable, even in a connected town | it leaves that to its kiosk | nothing on `payday`; kept, as it gives "connected" one meaning in the mesh |
| A five-minute outage of a district flooded the town with replicas, for 0.3 points of payments | a node that has long been connected pays 32 times the size of a replica | `outage`: 1,074 to 406 kB an hour from the median phone; 373 with no replicas |
| In a cold start, all resumes were replicated before routes existed: 2 GB, 60% of the kiosks' bytes | no resume is replicated for 45 s after a boot | `port-halder`, first 10 minutes: 68.9 to 87.4% on time (e099bb6: 87.8) |
| A rebooted kiosk resumed 4,000 channels at once | idle channels with phones take turns | relayed payments in the first two 10 s: 1 and 9 of 20, then 13 and 15; 16 and 15 with no reboot |

## The share of background traffic

`burst` from 1,000 to 1,700 s, with a source that does not slow down:

| variant | counter, % | worst 100 s | remote, % |
| --- | --- | --- | --- |
| no limit | 82.0 | 63 | 51.5 |
| up to 60% of a link | 86.6 | 79 | 42.9 |
| up to 45% | 86.1 | 78 | 39.0 |
| 60%, and probes dropped after 1 s in a queue | 84.7 | 68 | 48.7 |
| 60%, and detours at shorter queues | 86.7 | 75 | 43.0 |
| 60%, and remote locks in a lower class (kept) | 87.4 | 84 | 44.8 |

The first guess was that remote locks needed only a lower class. That alone gave one point, since the searches filled the links. A
deadline cannot tell the two kinds of lock apart, so an update marks the urgent ones. A channel has one pending list, so a list in the
lower class inherits the priority of a counter lock behind it.

## With signed routing state and onions

Signatures tripled the bytes of map records and bindings, and a lock grew from 320 to 370 bytes. Those now take a quarter of the
congested links. The whole `burst` town, with no violation:

| variant | counter, % | worst 100 s | remote, % |
| --- | --- | --- | --- |
| cdf1f41 | 66.5 | 25 | 52.2 |
| background up to 60%; a node is congested at a mean delay of 300 ms | 82.9 | 72 | 37.0 |
| 75% and 150 ms (kept) | 84.0 | 72 | 42.1 |
| the same with a third of the map's record rate, and no record for the sender's neighbors | 83.4 | 73 | 43.1 |

On the shorter run, a threshold of 900 ms lost 12 points at the counter, and holding upkeep to the same share as probes lost 2, because
tables went stale. Serving probes newest first, shorter vicinity floods and later notices of departures gained nothing.

### What each mechanism costs

An experimental build sent each kind of message at its former size. Counter payments on time, and remote ones in brackets:

| restored to the former size | `burst` | `lossy` |
| --- | --- | --- |
| nothing | 83.3 (42.8) | 85.0 |
| map and vicinity records | 84.7 (44.0) | 84.7 |
| bindings | 84.3 (47.8) | 85.0 |
| registrations and link identities | | 85.1 |
| no proofs of delivery | 84.9 (46.9) | 85.3 |
| all of those | 86.3 (53.0) | 86.8 |
| locks; queries and probes | together 84.3 (47.0) | 86.9; 85.6 |
| everything | 88.5 (59.7) | 88.3 |

No one mechanism is the cause. These remedies were tried:

| remedy | `burst` | elsewhere |
| --- | --- | --- |
| bulk frames of 15 ms (kept) | 84.9 (39.9) | |
| with that, copies around a neighbor that delivers other packets only for counter locks (kept) | 85.2 (43.2) | with 5% blackholes and the next two rows' rates and threshold, 0 to 0.4 points fewer counter payments and 0.5 to 0.9 remote ones |
| a third of the record rate, vicinity floods of 3 hops, departures after 10 s | 84.2 (44.8) | with all other rows, `port-halder` 91.4 to 91.0 |
| congested from a mean of 75 ms | 84.7 (43.1) | nothing on top of the other rows |
| no bulk frame on any link for 50 ms after a lock's frame arrives | | `lossy` 86.2 alone, and 85.1 with the last two rows |

Not built: replacing a queued message at a relay. Repeats were 3% of the new locks under this load, and a relay would need the topic.

## Seen only in the release's measurements

- The rebooted kiosk with 4,000 channels relayed 9 and 14 of 20 payments in its first two 10 s on an earlier build. At 748c280, seed 201, it relays 7 to 13 for at least 90 s,
  against 15 to 19 without a reboot.
- On real processes, a power loss of a quarter of the nodes within the burst left the counter at 13, 22, 39, 60 and 52% in the following minutes.

[reboot-storms.md](reboot-storms.md) has the causes of both, and [overload-traffic.md](../measurements/overload-traffic.md) the later work on bursts.
