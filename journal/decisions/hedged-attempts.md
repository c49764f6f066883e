# Hedged attempts, or one at a time

## Problem

A lock that stalls produces no failure: only its receiver can release it. A payer with one attempt at a time
then waits until its deadline. It may run several, since it gives out at most one secret (P5), but each holds
funds and costs radio time.

## Options

`port-halder` with 1,260 nodes and 30 minutes, at 26df817. Both sides probe risky routes.

| | counter on time, seeds 3, 4, 5 | remote, mean | median counter receipt | payment bytes per hop |
| --- | --- | --- | --- | --- |
| hedged | 86.7%, 86.5%, 83.4% | 82.5% | 0.80 s | 927 |
| one at a time (`routing.hedge=false`, last in e099bb6) | 85.5%, 84.5%, 79.9% | 82.1% | 0.80 s | 860 |

`islands` with 630 nodes (seed 1, 20 minutes of payments, c17605f); about 670 payments, so two points are within noise:

| | committed by the deadline, of the ceiling | saved | most capacity locked |
| --- | --- | --- | --- |
| hedged | 70.4% | 51.0% | 9.2% |
| one at a time | 68.2% | 49.0% | 9.0% |

Hedging was chosen. In the connected town it gains 2.2 points of counter payments for 8% more bytes. Remote
payments gain little, because they [probe first](probe-before-lock.md).

## Timing

The first schedule waited 1.5 route delays plus 0.7 s per open attempt. On a route of four phones that put the
second attempt at 2 s and the third at almost 5 s, too late to finish. The wait is now a constant 0.7 s, and a
route with two phones of unknown position waits only 0.7 route delays. The second change alone took counter
payments from 84.5% to 85.6% on a random channel graph and from 67.4% to 70.2% on a small-world graph, for 3 to 4%
more bytes.

A hedge needs funds for a second lock. Most counter payments that still time out have one funded way out, and
its peer is out of reach.
