# Preparing for an outage

## Problem

In a scattered town only a voucher pays within 5 s, and no reservation exists when the storm begins. On another generator's `prepared` town,
6.7% of the counter payments of the first two hours were on time, and 31.7% of the day's.

Its past purchases bound what a wallet can do. Shares of the day's counter payments of at most 12.00:

| reserved at | share |
| --- | --- |
| the payer's past payees | 47% |
| and the 5 busiest vendors | 62% |
| and the 10 busiest | 78% |

## Three obstacles

**Only channel peers have internet links**, so the beneficiary's accept never reached the funder.

| option | verdict |
| --- | --- |
| Leave reservations `opening` until the two meet | The user never learns whether it worked, and thousands of accepts are replicated when the storm starts. Not built. |
| Source routes over internet links | Shows each relay the whole path. Not built. |
| **A tunnel along the funding locks** | No state, and nothing that a relay does not know. It also closes reservations, and tests their paths. |

**Nobody knows who the vendors are.** A wallet could tell its peers whom it has paid, but that is its purchase history. Instead a node that
has received ten reservations lists itself. When a whole town prepares at once those listings come after the request, so a preparation continues for 15 minutes.

**The router took every route for a carried one**, since no radio path exists before the storm, and would not start it within two minutes.
It now gets two hours, is asked again every 2 s while its table fills, and the node enforces the real timeout.

## Results

One run each. Counter payments on time:

| build | funding locks before the storm | first 2 hours | day |
| --- | --- | --- | --- |
| cdf1f41 | 0 | 6.7% | 31.7% |
| 7b31139: tunnel and listings | about 1,140 | 29.7% | 44.2% |
| 0cf15b7: and the router's timeout | 3,596 | 72.1% | 68.3% |

The first version was a wrong guess: I expected the routing tables to be the limit, and the timeout was.

Larger reservations (a fifth more at first, up to nearly twice for regular payees) did not help where vendors' channels are the limit. On
`scattered-days` at 315 nodes, seed 1, days 1 and 2 had 57.5 and 56.2% against 57.7 and 57.0%, for 26% more funding locks.
