# Making the comparison with LDK fair

## Problem

LDK expects TCP, gossip and a chain. Everything that replaces them in the simulator is our code, so a
careless choice would inflate meshpay's advantage. Each choice was therefore measured for LDK alone.

## Tuning

`port-halder` at full size, seed 1, 80,000 payments an hour from 40 s to 180 s, funding times 100:
3,091 payments, one run per row. Each row changes one thing from the first. Differences below about 0.3
points are noise.

| change | counter payments on time, % of the ceiling | median, s | radio kB per payment | kept |
| --- | --- | --- | --- | --- |
| start: survey every 10 s, 440 B segments, 4 s timeout, stall after 3 s, 15 ms per hop and per phone | 89.4 | 2.72 | 120.2 | |
| no survey: only the graph and the two ends' own channels | 59.5 | 4.23 | 169.6 | |
| survey every 2 s | 90.6 | 2.68 | 119.5 | yes |
| the lower of both ends' delay estimates (also one newer mesh commit) | 92.0 | 2.45 | 112.9 | yes |
| no cost per phone | 90.2 | 2.65 | 118.2 | yes |
| 100 ms per phone | 82.3 | 3.37 | 133.2 | |
| 5 ms per hop | 89.2 | 2.70 | 120.1 | |
| 50 ms per hop | 89.8 | 2.64 | 119.3 | 40 ms |
| stall after 2 s | 90.0 | 2.74 | 120.1 | yes |
| 2 s retransmission timeout | 89.5 | 2.71 | 120.1 | yes |
| stall and timeout 1.5 s, acknowledgements after 0.5 s | 89.6 | 2.74 | 121.8 | |
| 220 B segments | 88.9 | 2.79 | 129.6 | |
| 950 B segments | 84.8 | 3.17 | 118.5 | |
| 6 kB window instead of 16 kB | 89.5 | 2.71 | 119.5 | |
| no priority for short streams | 89.7 | 2.73 | 120.1 | no: see below |
| all kept changes, and no priority | 92.8 | 2.42 | 113.3 | |

The largest gain is the survey, which no real Lightning node has: gossip carries neither balances nor
radio delays. It stays on, because a Lightning node built for a mesh could learn some of that as meshpay
does, and the comparison should be of the payment protocols.

The guess that LDK should avoid phones as relays, since it cannot hedge, was wrong. Routes over kiosks
only are longer on the radio, and LDK crosses each hop four times before the payer knows.

On `islands` (630 nodes, one hour, seed 1), LDK saved 21.5% of the payments by their deadline. Without
priority for short streams it saved 19.1%, so priority stays. With carried blocks of 2 kB instead of
8 kB it saved 20.8%.

## The capacity search needs a warm-up

A full-size run near capacity costs minutes of CPU time per simulated minute, so runs are short. The mesh
learns its routes in the first half minute of the storm, and that would dominate them:

| run of 180 s | counter payments on time in minutes 1, 2 and 3, % of the ceiling | all payments |
| --- | --- | --- |
| meshpay, 200,000 an hour | 86.5, 99.6, 98.6 | 95.8 |
| LDK, 80,000 an hour | 72.6, 92.0, 86.8 | 87.7 |
| the same with no payment in the first 40 s | 92.1, 91.8, 86.7 | 91.6 |

LDK would have failed a rate that it sustains. Both systems now get 40 s without payments.

## A retry loop in LDK's wallet

In the last minutes of the one-hour run of seed 101, the simulation slowed tenfold, with three quarters of
its time in the route search. The wallet retried a failed attempt after 1 ms without limit, and an attempt
that the payer's own node refuses fails at once. After 100 attempts a payment now retries a hundred times
per timeout. The published runs were made before that change, so they had more retries, not fewer.
