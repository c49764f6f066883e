# Channel updates over direct contacts only

## Problem

The simplest design updates a channel only while its two ends are in radio range. It needs no mesh: no
routes, no location service and no custody. But channel peers rarely meet, and a payment needs about four
such meetings in order. `--set mesh.relay=false` is that design, with everything else unchanged.

## Numbers

One run each at commit `c17605f`, seed 2. No run had a violation.

`port-halder --duration-s 600`, 6,300 nodes:

| | direct only | mesh |
| --- | --- | --- |
| counter payments on time, of 2,333 (bound 95.5%) | none | 93.6% |
| remote payments on time, of 1,000 | none | 86.3% |
| most payments in flight | 1,021 | 144 |
| locks open at the end of the storm | 1,130 | 152 |
| locks open past their deadline | 6 of 7,345 | 60 of 15,073 |
| peak share of the capacity locked | 1.50% | 0.18% |
| locked cent-seconds | 325 million | 40 million |

The baseline has few overdue locks for two reasons. Admission refuses a counter payment's lock toward a peer
that is out of reach, and most remote payments' deadlines lie after the end of this run.

`islands --node-count 630 --duration-s 3600`, whose contacts go on for another hour:

| | direct only | mesh |
| --- | --- | --- |
| saved by the deadline, of 2,000 (bound 93.8%) | 0.1% | 37.5% |
| committed by the deadline | 0.1% | 50.6% |
| locks open past their deadline | 1,377 of 3,639 | 2,518 of 6,340 |
| locks still open an hour after the last payment | 994 | 438 |
| peak share of the capacity locked | 8.1% | 14.4% |
| locks that meet the any-order bound over the mesh | 74.5% | 99.6% |

We expected the baseline to lock more funds here too. It locks less at the peak, because it signs fewer
locks. But it finishes 2 payments with them instead of 749, and 27% of its locks are still open at the end,
against 7%. [custody.md](custody.md) covers the full-size town.

## Decision

Channel messages cross the mesh. The switch stays, to repeat this baseline.
