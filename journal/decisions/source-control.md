# How a payer slows down

## Problem

A payer took silence for a missing route, so a full queue drew hedges, retries, probes and queries. In a 630-node
`port-halder` on 100 kbit/s links, cdf1f41 saved 6.9 payments a second when 8 were offered and 6.1 when 16 were. Its three throttles (a
kiosk's count of payers, a query budget, special cases for a payer with many searches) did not look at the links.

## Steady load

That town with 100 times the funds, seed 3, 400 s, 70% counter payments, on the mesh of 7a1b458. A cell has the counter payments on
time in percent, then all payments saved per second. Each row adds to the one above, except the last. Every row has the window below.
8df38a4 holds all variants as `K_*` environment variables.

| under congestion | 4 a second | 8 | 16 | 40 |
| --- | --- | --- | --- | --- |
| no reaction | 91.0, 3.6 | 51.4, 7.2 | 6.9, 6.7 | 2.0, 7.4 |
| a remote payment locks only after a probe of low priority returns | 91.5, 3.7 | 66.9, 7.3 | 6.5, 5.8 | 2.4, 4.6 |
| no hedge, and one probe at a time | 91.5, 3.7 | 80.1, 7.3 | 27.3, 12.2 | 4.4, 7.3 |
| few queries | 91.5, 3.7 | 80.9, 7.2 | 28.0, 12.3 | 4.3, 7.8 |
| **a retry budget: one unconfirmed lock per payment** | 91.5, 3.7 | 81.3, 7.3 | 28.2, 12.5 | 6.0, 11.8 |
| in its place, no unconfirmed lock at all | 90.7, 3.6 | 80.1, 7.3 | 22.2, 11.5 | 5.3, 10.2 |

Holding back remote payments alone does not help when counter payments overload the links. Hedges are the largest waste at twice the
capacity, and retries at five times. Allowing a hedge after 4 s cost a quarter of the throughput at 16 a second.

Over 20 minutes (seed 5), the chosen rules saved 6.9, 10.9 and 12.4 payments a second at 8, 16 and 40; cdf1f41 saved 6.4, 6.9 and 6.0.
Beyond the capacity most counter payments are saved later than 5 s, since no node refuses a first lock.

## A burst of remote payments

Another generator's `burst` town until 1,520 s, same mesh. Two runs of like settings differ by up to 5 points in a window of 100 s.

| option | counter on time in the two worst 100 s | remote |
| --- | --- | --- |
| cdf1f41 (whole run) | 26, 26 | 52 |
| a relay refuses a probe at 200 ms of queue delay, and the payer backs off (876fb4b; until 1,700 s) | 76, 81 | 34 |
| the same at 1 s; at 2 s | 70, 77; 71, 73 | 42; 48 |
| no probe, and a window of 16 per payer | 24, 23 | 62 |
| probes of low priority, and a window that only grows | 57, 66 | 58 |
| those probes, and a window of 16 | 57, 66 | 63 |
| **and few queries** | 59, 68 | 66 |
| and a random start within half the timeout | 70, 60 | 67 |

We expected explicit refusals to win. The queue delay includes the wait of the probes themselves, so they kept the signal on while
few payments passed. What filled the links was searching: from 1,200 to 1,400 s, queries and answers took about 27 MB of link traffic and
probes 22 MB. Doubling the interval between probes, and holding a window slot 4 s longer, each cost remote payments and gained no more than
the noise. Additive increase and halving sat at the minimum throughout, so the window now grows by one per accept and returns to its minimum on congestion.

On another generator's `disbursement` town (cdf1f41: counter 85.7%, remote 76.8%), a window of 16 gave 89.1% and 80.2% with or without the random
start, which was deleted. A window of 32 gave 89.5% and 81.8%, and was chosen.

With link authentication, the onion, and optional traffic held to 60% of a link (3acd343), `burst` gave 76, 75 and 34% remote. Ranking probes and queries
with remote locks gave 48, 49 and 44%, and was dropped. The steady load then gave 77.0, 6.6 at 8 a second; 26.3, 9.5 at 16; and 4.9, 8.4 at 40.

A search that waits for the window keeps its payee's hints as the address's bytes, and decodes them when it runs. This reverses
[payer-bursts.md](../measurements/payer-bursts.md), where it lost them and asked the payee again.

## After probes went into onions

A probe now took 148 bytes a hop. In `burst`, payers and relays sent 39,500 probe messages for 718 confirmations. Counter and remote payments
on time, one run each; `burst` until 1,520 s. The losing variants were not committed.

| option | `burst` | `disbursement` |
| --- | --- | --- |
| before | 84.4, 39.0 | 92.3, 58.8 |
| optional traffic may fill a link | 81.9, 43.0 | 90.1, 68.9 |
| a queue drops a probe after 1.5 s | 84.0, 38.4 | |
| an unconfirmed lock after half the timeout | 79.7, 42.5 | 91.8, 64.6 |
| **a probe asks only the relays for their keys** | 83.8, 41.6 | |
| **a report counts for 2 minutes, and probes are 30 s apart** (20 s was chosen) | 85.6, 39.9 | |
| **a batch locks without probes** | 81.9, 44.3 | 89.3, 70.6 |
| the three together, with a window slot held 6 s longer (whole runs) | 83.4, 46.0 | 92.2, 73.5 |
| the same with a window of 16 | 82.4, 48.7 | 92.4, 68.8 |

The price is the counter's worst 100 s in `burst`: 68% on time, from 73%. A lock of a batch toward an absent phone also keeps its funds until that phone returns.

## Rules that were deleted

`port-halder` at 6,300 nodes, seed 4, 30,000 payments an hour for 15 minutes. They are last in 8df38a4.

| without | counter on time | remote | median counter receipt |
| --- | --- | --- | --- |
| (cdf1f41) | 90.59% | 87.47% | 0.69 s |
| nothing | 90.67% | 87.91% | 0.69 s |
| a charge for hops that no answer names | 90.76% | 87.91% | 0.69 s |
| a phone adopting its kiosk's delays | 90.74% | 87.96% | 0.69 s |
| table slots for phones between own kiosks | 90.74% | 87.87% | 0.69 s |
| earlier and extra hedges, and guesses at silent relays in queries | 90.78% | 88.00% | 0.69 s |
| **all four** | 90.78% | 87.91% | |
| bridges (kept) | 90.65% | 87.78% | 0.82 s |

Pricing an unmeasured channel at 12 links of the measured latency, in place of 220 ms, took another generator's `lossy` town from 88.4% to 89.0%.
