# Early hedges, and congestion by class

## Problem

In a prepared, partly connected town, [17 points of the counter payments](../measurements/limits-of-reach.md) are late although the routing bound allows them. Traces of a town of 2,520 nodes showed three patterns:

- A lock crosses five channels in 2 to 3 s, and a probe takes as long. The hedge came after 1.5 expected delays and 0.7 s, or after a probe, so it could not finish within 5 s.
- Hedges and probes passed the same absent relay as the first lock, often the vendor's channel peer. One payment sent six of its eight locks and probes through it.
- 44% of the routed purchases had a report of congestion, after which a payer neither hedges nor retries without a probe. The reservations' searches caused it, although a counter payment's locks pass those in every queue.

## Changes

1. **Other relays.** An interactive payment's hedges and probes pay 600 ms more for each relay of an open lock. A relay that a peer could not reach costs any search 4.2 s instead of 1.2.
   A probe that finds a relay of every open lock unreachable starts the hedge at once.
2. **An early hedge.** The only open lock is hedged after 0.3 s if a phone relays it, if it is a retry, or if many hubs are out of reach. A carried lock is not.
3. **Congestion by class.** Packets of the classes `Lock` and `Discovery` collect only those classes' queueing delay. An interactive payment holds back only if that delay has a mean of 40 ms, beside the old signal. The frames' format is unchanged.

## Each change by itself

Percent on time at the counter and remotely, one run each with seed 1 and no drain. A point is noise, so only the agreement between the towns counts.
*Overloaded* is `port-halder --seed 3 --node-count 630 --duration-s 400 --funding-scale 100 --payments-per-hour 28800` on 100 kbit/s links. *Connected* is `port-halder --seed 301` with 1,260 nodes for 20 minutes. *Thin* is a town of another generator.

| variant, on a92ad88d | overloaded | connected | thin |
| --- | --- | --- | --- |
| before | 53.9; 86.6 | 73.5; 79.5 | 79.2; 86.5 |
| 1 | 57.4; 87.3 | 75.0; 79.5 | 79.8; 87.8 |
| 1 and 2 | 56.6; 88.0 | | |
| 1, and a second lock despite congestion | **42.8**; 82.3 | | |
| 1 and 2, and three locks despite congestion | **35.2**; 82.7 | 75.0; 80.2 | 80.4; 87.5 |

Change 2 was not run alone in a partly connected town; the last row's gain of 0.6 over change 1 in the thin one includes it. That row is [a patch](early-hedges.patch) on bec23014.
It took the [prepared town of 2,520 nodes](relay-room.md) from 71.3 at dc59e450 to 73.1, but an overload of counter payments needs [the old restraint](source-control.md). So the signal had to tell the two cases apart.

The next rows have changes 1 and 2 and the [relays' rarer requests](relay-room.md), on later commits that also have less background traffic.

| the signal of an interactive payment | overloaded | prepared, 2,520 nodes |
| --- | --- | --- |
| any class, as before | 55.5; 87.5 | 74.3; 78.8 |
| **its own classes, from 40 ms** | 54.8; 87.9 | 75.6; 78.8 |
| its own classes, from 150 ms like the old signal | **45.4**; 82.6 | 76.8; 80.0 |
| `Resolve` too, from 150 ms | 54.0; 89.0 | not run |

The last row lost because `Resolve` also carries the answers to remote locks, from which their senders learn of congestion. A test of the mesh showed that.

## Other towns

All three changes, on a commit that also has the other changes since dc59e450.

| town | before, at dc59e450 | after |
| --- | --- | --- |
| connected | 74.2; 79.8 | 75.1; 81.0 |
| `patchy --seed 303`, unprepared, 2,520 nodes, 8 minutes; before is a92ad88d | 84.2; 69.6 | 85.0; 69.6 |
| `storm --seed 303`, 630 nodes, 3 hours | 60.5; 38.9 | 60.4; 38.0 |
| another generator's `thin`; before is a92ad88d | 79.2; 86.5 | 80.0; 86.9 |
| its `patchy`, 1,000 s; before is ac3ec274 | 22.2; 55.7 | 23.1; 54.8 |
| its `sleeping`, 3 hours | 87.8; 31.9 | 88.9; 30.2 |
| its `burst`, 1,500 s; before is aaea801f | 86.9; 52.7 | 86.4; 52.3 |
| its `half-connected`, 1 hour with only 165 purchases | 43.0; 58.7 | 48.5; 58.7 |
| its `outage` | 82.5; 79.0 | 82.6; 78.5 |

A prepared `patchy` of 315 nodes kept all five promises with its drain, and so did 100 seeds of the fault search from 55100000.

## What else failed

- **No probes while a reservation's only lock is open** removed under a tenth of the background probes per funding lock, and no late payment. It was dropped.
- **A reservation waits only 3 s for a probe where outages are common.** Another generator's `patchy` had 22.9; 54.3 against 22.2; 55.7 in its first 1,000 s, which is noise.
- **A kiosk without an estimate counts as live.** That was left: in the storm, the router loses at most 1.4 points in all.

## What stands in the way

- **At 6,300 nodes,** all changes together took the prepared town [from 64.1 to 72.4%](../../docs/performance.md#partly-connected-town). Queues still cost 3.2 points there, against 4.2 before, and hedges do not shorten them.
- **A hedge can also meet an absent phone,** and then holds a second amount until that phone returns. How much more money is locked was not measured.
- **A stalled payment ignores its probes.** After 2 s, a wallet with reclaimable reservations turns to a split, and a probe that confirms a route then starts no lock. That made 1 of 415 purchases late.

**Tests.** `crates/routing/tests/routing/early_hedges.rs`, and `only_a_queue_in_the_classes_of_counter_payments_is_urgent_congestion`.
