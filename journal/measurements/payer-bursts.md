# One payer with a thousand payments

## Problem

In another generator's `disbursement`, three phones each pay 1,000 strangers within 2 minutes, during a town-wide burst.
More than a third of those payments ended with `no_route` although a path existed. Searches share a third of the limit on
known channels, 234 here, so a search that waited for an answer or a probe lost its hints. Each then sent its path tree to four nodes, which
filled the payer's links.

## Changes

The 850 s around the burst, one run each. Shares are of the ceiling. The mesh changed between the groups of rows,
so compare shares only within a group.

| change | counter on time | remote | `no_route` |
| --- | --- | --- | --- |
| custody mesh: queries are paced, and a search that lost its hints asks only its payee | 80.0 | 76.6 | 1,378 |
| | | | |
| first replicating mesh: it also keeps its route, and skips the first query (84549a7) | 55.9 | 63.3 | 137 |
| | | | |
| mesh of 89d17dd: a lock waits for a probe for 12% of the timeout, about as before | 54.2 | 87.7 | |
| for 45% | 85.8 | 93.5 | |
| for 45%, and the wait does not count as idle | 84.9 | 92.6 | |
| **for 70%, likewise** (9c0a369) | 93.1 | 91.0 | |

Finding the routes made things worse at first: a thousand more locks went out unconfirmed, and counter payments queued behind
them. Probes rank below locks, so a probe that returns is the signal that the links have room. We chose 70%, because
somebody waits for a counter payment.

Leaving the hints out of the count of known channels would have been simpler, since the user's addresses hold them anyway. We kept
them in it.
