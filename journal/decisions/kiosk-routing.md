# Routes between kiosks

## Problem

Each of about 750 links between kiosks fails every few minutes, for 3 to 20 s. The town is near its
percolation threshold, so some failures cut it, and only phones bridge the cut. A distance vector must
converge after every failure, and drops or holds packets meanwhile.

We chose a slow link-state map plus packets that carry the failures they meet. A failure costs nothing
until a packet finds it, and then one local route computation. The map also says who is unreachable, which
lets a relay refuse a lock before signing. A distance vector was not built.

## Towns from another generator

The presets hid two defects, which five towns from an independent throwaway generator showed. They have
uniformly random kiosks, random-waypoint movement, ample balances and 6 minutes of payments. Each figure
below is one run; the runs have 250 to 1,100 counter payments, so differences under a point are noise.

| town | phones, kiosks | area, m | kiosk range | 5 s bound | counter on time at first |
| --- | --- | --- | --- | --- | --- |
| random | 1,200, 60 | 1,200 × 600 | 150 m | 98.1% | 95.2% |
| thin | 1,200, 60 | 1,200 × 600 | 115 m | 89.3% | 78.7% |
| sparse | 800, 12 | 600 × 400 | 150 m | 99.6% | 95.6% |
| dense | 400, 150 | 600 × 400 | 150 m | 100% | 90.6% |
| no kiosks | 300, 0 | 300 × 200 | | 99.6% | 96.1% |

**Dense.** A record holds 14 edges, and ties went to the lowest ids. So kiosks with high ids were in nobody's
record, and unreachable. With ties broken by a hash of both ends the share is 100%, in a build that also
had the next change.

**Thin.** A bridge lasts seconds, and an ordinary record needs a minute to cross the town. Packet traces showed
packets that tried up to 15 dead bridges and then waited, while a live one was in no map.

| thin town | counter on time | radio bytes per payment | median phone, MB/h | windows within 5% |
| --- | --- | --- | --- | --- |
| before | 78.7% | 247 kB | 1.41 | 98.9% |
| **vicinity records, urgent cuts, retained resolvers** | 81.1% | 151 kB | 1.29 | 98.5% |
| without vicinity records (current edges, flooded 5 hops) | 79.8% | 207 kB | 1.27 | 98.9% |
| without flooding a cut after 1 s | 81.2% | 176 kB | 1.36 | 98.7% |
| without keeping a lost resolver for 40 s | 81.3% | 150 kB | 1.32 | 98.2% |
| with bridges of 16 links instead of 8 | 81.7% | 168 kB | 2.28 | 96.0% |
| that, and a vicinity record for every outage | 82.4% | 168 kB | 2.28 | 95.9% |

Longer bridges were rejected: they cost every phone 77% more bytes. Afterwards, 419 of 500 sampled packets
that waited had no radio path at all, 48 arrived within 1.5 s, and 33 missed a live path.

## Explicit routes end early

A packet that met a failure carried its whole remaining route, 2 bytes a hop, and followed it although
kiosks further on knew better. It now returns to hop-by-hop forwarding once it is nearer to its target than
ever before. Radio bytes per payment fell from 25.9 to 24.7 kB in a 1,260-node `port-halder`, and from 33.2
to 29.5 kB in the random town. That build also stopped diverting upkeep packets, and had a newer channel router.

## Congestion

Diverting a packet around a long queue raised the share of the `aid-truck` burst saved in 2 minutes from 86%
to 94% of the ceiling.

At 300,000 payments an hour the busiest link carried 108 packets a second and the 200th 18, so we expected
more from advertising load. An edge's cost rose by a link for every 2 s with a standing queue, and fell
slowly (commit `12a27c5`). `port-halder` seed 2, the first 150 s, `--funding-scale 30`:

| edge costs | counter on time | median | radio bytes per payment |
| --- | --- | --- | --- |
| **fixed** | 73.5% | 1.50 s | 58 kB |
| rise at a mean queue of 500 B | 70.0% | 1.90 s | 73 kB |
| rise at 125 B | 68.7% | 1.94 s | 73 kB |
| rise at 125 B, and divert only at 8 times the queue | 66.8% | 2.16 s | 76 kB |

The guess was wrong: the alternatives were so much longer that total load rose by a quarter. It was removed.
