# Finding channel paths without a global map

## Problem

A node may hold a tenth of the town's channels. A counter payment has 5 s, each channel hop crosses
about ten radio links, and some relays are flat. Where walkers carry the messages, a payer cannot ask
anybody before it locks.

## The design

Each node keeps a bounded table of paths to well-connected nodes, and the payee's hints supply the last
hops (57fec9c). Flooding was the alternative: see [discovery-storm.md](discovery-storm.md). Three parts
were added for latency. Routes over kiosks alone crossed 31 radio links where the best route crossed 18,
which led to bridges (84d4460).

Each row turns one part off. `port-halder` with 1,260 nodes and 30 minutes, mean of seeds 3 to 5, at
26df817. Differences of up to half a point are noise.

| `--set routing.…` | counter on time | remote | median counter receipt | bytes per hop |
| --- | --- | --- | --- | --- |
| defaults | 85.5% | 82.5% | 0.80 s | 927 |
| `ask_kiosk_first=false` | 85.4% | 82.4% | 0.83 s | 936 |
| `bridge_percent=0` | 85.7% | 82.2% | 0.84 s | 916 |
| `refresh_from_neighbors=false` | 85.3% | 82.7% | 0.91 s | 938 |

They buy latency, not on-time share. This town's tables hold only 200 channels; the rows were not repeated
at full size.

## Other channel graphs

The preset has a backbone of kiosks, and the router had been tuned on nothing else. We kept the contacts
and payments of a 1,260-node town (seed 1, 15 minutes, about 600 counter payments) and replaced its channels.
Graphs whose relays are phones fell far below their ceiling. Payments on time, as a share of it:

| channel graph | counter, before (ac2147e) | counter, after (c17605f) | remote, after |
| --- | --- | --- | --- |
| the preset | 97.3% | 98.6% | 100.0% |
| the same, unrelated to geography | 97.0% | 96.7% | 97.6% |
| a dense backbone | 99.0% | 99.0% | 99.2% |
| 15% of the backbone | 87.5% | 90.9% | 100.0% |
| fees of 3 cents and 1% | 97.3% | 98.8% | 100.0% |
| `max_hops` 4 | 98.3% | 97.7% | 97.8% |
| a quarter of the funds | 94.9% | 96.7% | 101.1% |
| all funds at one end | 87.9% | 86.8% | 103.5% |
| the preset on random nodes, so that phones are hubs | 84.5% | 90.8% | 101.8% |
| scale-free, kiosks as hubs | 94.8% | 96.4% | 98.6% |
| scale-free, phones as hubs | 88.3% | 94.5% | 99.2% |
| random, degree 6 | 82.0% | 91.9% | 96.6% |
| random, degree 4 | 78.4% | 86.0% | 89.8% |
| the same with `max_hops` 10 | 63.8% | 85.3% | 94.3% |
| small world, degree 6 | 70.2% | 84.7% | 93.8% |
| the preset, cold start, from time 0 | 94.8% | 95.0% | 98.1% |
| random, cold start, from time 0 | 53.3% | 79.5% | 96.1% |

The later version also has a better mesh. Graphs without hubs remain below 95%: a route of five or six phones
leaves time for about two attempts, and the bound knows in advance which phones are reachable.

Before the changes, payment timelines showed locks that waited for minutes at a flat phone, and only two attempts within 5 s.

| change, by itself | measured on | before | after |
| --- | --- | --- | --- |
| the query carries the payer's path tree, not 8 ways out | random; small world | 83.7%; 68.6% | 90.7%; 79.4% |
| 8 parallel probes, not 4 | random | 88.3% | 89.8% |
| hedge after 0.7 route delays, not 1.5 | random; small world | 90.7%; 79.4% | 91.9%; 82.8% |
| 8 paths per answer, not 3 | random; small world | 91.9%; 82.8% | 93.2%; 82.6% |
| unconnected kiosk channels do not count as a backbone, so the node pulls its peers' tables | random, cold start | 50.4% | 72.4% |
| a sketch of the town's size (with faster retries near the payer, and shorter probe lifetimes) | 6,300 nodes: random; scale-free with phones as hubs | 43.3%; 59.6% | 76.0%; 77.6% |

Before the sketch, nodes of those two large towns held 200 channels where 1,888 and 1,259 were allowed: the
census sees only the nodes in the table. The price is CPU before the storm, since the tables are larger.

## Two faults that the traces showed

- **One search starved the others.** Searches may hold a third of the limit, first come first served. A
  kiosk's few hopeless wage payments took it all, and its next payment lost the payee's hints. They now share
  it (0c7446a). With the mesh changes that landed beside it, remote payments gained 0.3 to 0.8 points in three of four towns.
- **Hints omit depleted channels**, so the payer's older table offered them as last hops. A penalty on last
  hops that neither the invoice nor an answer names (2a36c60) gained 0.28, 0.29 and 0.07 points of counter
  payments on seeds 3 to 5.

## Liquidity: what did not help

Replaying the settled paths tells whether a failed payment had a funded path at all. On `port-halder` seed 2
at 60,000 payments an hour for 12 minutes, these counter payments had none: the payer's total was too small
(1.2%), no single channel of the payer sufficed (0.6%), a cut in the middle was depleted (0.6%), or every
funded path had a node down (0.7%). The router answered `no_liquidity` although a path existed for 0.3%.

| option | measured on | without | with |
| --- | --- | --- | --- |
| spend from the smaller channel, to keep the largest balance for a large payment | that town | 89.74% | 89.56% |
| the same for phones that relay | that town | 89.74% | 89.62% |
| a dearer bridge (35 ms per hop, not 10) | that town | 89.82% | 89.80% |
| an imbalance charge of 300 ms, not 30 | ten days of payments, 630 nodes, static radio | 88.07% | 87.86% |
| probe from the start when a reported balance is low | 1,260 nodes, seeds 3 to 5 | 85.90% | 85.86% |

We expected the imbalance charge to matter over ten days. It does not: what crosses a cut is fixed by who pays
whom, whatever the routes. None of the five was kept. Splitting a payment over several paths could save at
most the 0.6% and part of the depleted cuts, but the payee settles one attempt per payment (P6), so it was not built.

## Ten days

The simulator reports routing and channel state, but not a node's memory. A temporary counting allocator recorded the
heap that each node freed when it lost power (`ten-days`, 630 nodes, seed 1, 81c38a2; about 330 phones and 18 kiosks a
day; the store is not included).

| median heap | day 1 | day 2 | day 5 | day 10 |
| --- | --- | --- | --- | --- |
| phone | 46.3 kB | 48.3 kB | 46.6 kB | 47.1 kB |
| kiosk | 189 kB | 197 kB | 202 kB | 199 kB |

Reboots could hide a leak, so we also grouped by uptime. Phones held 48 kB after one day, 51 kB after four and 55 kB
after ten (3 phones); kiosks showed no trend up to six days.
