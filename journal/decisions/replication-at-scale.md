# The limits of the replication in a large town

## Problem

`scattered --seed 811` at 6,300 nodes saved 21% of its ceiling by the deadline, for 27 MB an hour from the median phone. At 315 and 630 nodes it saves 48 and 50% in its first hour.
The full size takes 16 CPU hours, so it was not run again.

## What the radio carries

Temporary counters at dc59e450, `scattered --seed 811 --node-count 315 --until 3600`. The shares at 630 and 1,260 nodes are within 3 points of these.

| content | share of the radio's bytes | count, millions |
| --- | --- | --- |
| bundles | 66% | 1.78 |
| headers of data frames | 10% | 4.62 |
| bare acknowledgements | 6% | 2.95 |
| inventories | 6% | 1.15 |
| repeated frames | 3% | 0.30 |
| purges | 2% | 0.63 |
| age reports | 1% | 0.35 |
| requests | 1% | 0.56 |
| searches, registrations, hellos and link handshakes | 2% | 0.41 |
| everything on live routes | 4% | 0.14 |

Of the bundles, 53% are copied before their message arrives, 39% after that, and 8% after a later message has replaced it. Retransmissions are 7% of their bytes.
Funding locks are 45% of the transmitted locks, and without reservations the town sends 29% fewer bytes.

**The mesh is not slow in a small town.** A message, or the one that replaces it, arrives after 135 s on average, and the earliest journey takes 128 s (both capped at 900 s).
No slack limit gave 131 s, and batches and scans three to ten times as fast gave nothing. My first measure showed 138 against 119 s, because it counted replaced messages as late.

## How the full size was imitated

A phone of the large town gets about 13 times the bundles of one at 315 nodes without reservations. So the small town ran with 1/13 of the large one's store, tombstones, budget and quotas.
This shows which limit binds. It does not have the large town's distances, so its levels predict nothing. One run each, reservations off; a point is noise.

| limits | saved, % of the ceiling | median phone, MB an hour |
| --- | --- | --- |
| the small town's own | 50.8 | 1.94 |
| all at 1/13 | 29.6 | 1.92 |
| only the budget | 45.2 | 1.84 |
| all but the budget | 36.1 | **4.27** |

At 630 nodes and 1/7, until 2,400 s, the share fell from 38.2 to 26.2. There were two causes:

- **A full store forgot what it evicted,** and requested it again from the next neighbor. That doubled the bytes, spent the budget, and evicted the bundles that were under way.
- **The quotas took the honest load for a flood.** They allowed 2.9 MB an hour, so 84% of the bundles were excess, most by two to four levels. A label never falls. Such a bundle loses
  the budget and the store first, and a relay reports no failure of it.

| change to "all at 1/13" | saved | MB an hour | kept |
| --- | --- | --- | --- |
| **an evicted bundle leaves a tombstone** | 38.4 | 1.72 | yes |
| **quotas 13 times as large** | 39.4 | 1.95 | 8 times |
| both, with quotas 6.5 times as large | 45.2 | 1.71 | yes |
| twice the store and the tombstones | 40.6 | 1.83 | no: twice the memory |
| four times the tombstones | 29.0 | 1.91 | no |
| an origin keeps its excess bundles too | 30.0 | 1.92 | no |

The quotas now grow in proportion to the kiosks, from 16 to 128. They stay small where live routes cover the town, since honest bundles are rare there.
False age reports can raise them to that bound. A flood at a link's full rate is still three levels above it.

With the [limit on lagging copies](lagging-bundles.md) on top, the share was 43.2 to 45.7 at 1.55 MB. Evicting the copies that lag most gained a point, which is noise, and was not kept.
Purges four times as far apart, and 3 s before a second neighbor is asked for a bundle, changed nothing.

## Acknowledgements

Where bundles are common and the radio is not lossy, bundles, inventories, purges and age reports ask for an acknowledgement only in every fifth frame. A bundle that is urgent or for the neighbor still asks at once, and so does its inventory.

| 315 nodes, reservations off | frames, millions | bare acknowledgements | MB an hour | CPU, s | delay, s | saved |
| --- | --- | --- | --- | --- | --- | --- |
| before | 6.30 | 2.39 | 2.05 | 68 | 135 | 49.8 |
| deferred | 4.43 | 0.53 | 1.94 | 63 | 137 | 50.8 |

I expected 30% fewer frames to save a quarter of the CPU time. A bare acknowledgement is cheap, and the profile is flat: the router's plans take a tenth, and no function 4%.

## All four changes

One run each, on a busy machine, before the last change to the [origin's due time](lagging-bundles.md). "Before" is dc59e450. Most payments of such short runs are unfinished, so only the differences count.

| town | counter | remote | saved, % of the ceiling | MB an hour | CPU, s |
| --- | --- | --- | --- | --- | --- |
| `scattered --seed 811`, 1,260 nodes, until 2,700 s; also with the reservation policy of ac3ec274 | 1.6, 2.3 | 9.8, 10.9 | 24.5, 26.1 | 6.8, 4.8 | 874, 590 |
| a scattered town of another generator, until 2,700 s, reservations off | 3.4, 3.3 | 24.6, 25.1 | 50.2, 50.1 | 5.2, 4.2 | 743, 645 |

These ran on the final code, which also has the other changes up to d599b0f9. The first town was not used for tuning.

| town | counter | remote | saved, % of the ceiling | MB an hour | CPU, s |
| --- | --- | --- | --- | --- | --- |
| `scattered --seed 812`, 630 nodes, 1 hour | 3.7, 4.6 | 21.2, 20.2 | 39.1, 40.0 | 5.3, 4.2 | 343, 312 |
| another generator's scattered town of several days, 8 hours, reservations off | 3.0, 3.0 | 18.7, 18.0 | 38.7, 38.0 | 0.27, 0.22 | 120, 109 |
| `scattered --seed 811`, 315 nodes of which three jam, until 2,400 s, reservations off | 0.9, 0.7 | 7.8, 6.8 | 17.1, 17.9 | 28.2, 18.2 | 726, 575 |

These ran with a prototype that had the old quotas, a lag of 150 s and eviction by lag:

| town | counter | remote | MB an hour |
| --- | --- | --- | --- |
| a half-connected town of another generator, until 1,500 s | 20.3, 20.7 | 64.1, 62.7 | 8.3, 7.7 |
| its scattered town of several days, 4 hours | 13.5, 13.5 | 18.7, 17.4 | 0.36, 0.28 |
| its sleeping town, 3 hours | 87.8, 87.4 | 31.9, 31.9 | 0.01, 0.01 |
| `storm --seed 301`, 315 nodes, 6 hours | 84.6, 84.6 | 77.0, 77.6 | 0.01, 0.01 |

The two losses are five and three payments. These towns are too small to show the gain of the tombstones and the quotas, and the full size remains to be run.

## What stands in the way

At 630 nodes without reservations, a route has 4 to 6 channels. On each, a lock waits 50 to 110 s for its turn and travels for 115 to 220 s. From the accept to the receipt takes another 635 s.
So a payment takes about half an hour with a mesh that is 5% slower than the earliest journeys, and its timeout is 20 to 60 minutes. Of those with under 30 minutes, 42% are saved, and of those with over 40, 82%.
In a model of the full size, the earliest journey of such messages is 1.7 times as long as at 630 nodes. What would shorten the chain changes the protocol ([stop-and-wait](stop-and-wait.md)).

A reply after crossing lists [repeats its sender's locks](crossing-lists.md). Omitting them on carried paths was not built.
