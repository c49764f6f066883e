# Routes without a connected backbone

## Problem

The router and the admission had two modes, chosen by whether a kiosk reached half of all kiosks. In another generator's
`scattered`, the search for a first route was the longest wait of 29% of the remote payments: the payer expected more delay
than its timeout allowed, and looked again every 90 s. In its `patchy`, whose hubs are phones, that was the cause for 225 of 541.

## What a payer needs to know

A throwaway model, not in this repository, gave every message the earliest journey through the town's contacts. It had
unlimited balances, the protocol's messages, and a wait of half a round trip on channels between kiosks. Cells are the
shares of 500 payments that were committed and saved by the deadline.

| cost of a hop | `scattered` | `patchy` |
| --- | --- | --- |
| 1 | 81.0, 72.2 | 75.8, 69.6 |
| the older of the payer's two news ages, for hubs only; other phones guessed from their hubs | 88.4, 78.8 | 89.2, 83.6 |
| the same with true ages for all phones | 89.0, 80.0 | 91.8, 87.0 |
| each channel's mean delay, gossiped by its ends | 89.2, 80.6 | 92.8, 87.8 |

The payer's own ages get most of the gain and cost no message, so we built no new gossip. The model also lost 5 points in
`scattered` when only hubs and the two ends' peers could relay. So the payer asks the payee beside it, whose table holds other phones.

## The design

Every hop is priced from the news of its ends, and the penalties scale with the fastest route's carry delay (85d3dee).
Admission has one rule, from the carry delay to the peer. The table is stored, since a phone that boots out of reach
cannot learn it again; that has a test, but no measurement by itself.

With the replicating mesh, the first attempt in `scattered` starts after 0.1 s (p90 0.3 s), and 2.5% of the payments make none.

## Each change by itself

One run per cell, with reservations off, at c3a63cb with an early version of 89d17dd's mesh. Shares are of the ceiling.
`scattered` ends at 3,900 s, so only its differences count. Under a point is noise.

| change | `scattered`: committed, saved | `patchy`: counter, remote on time |
| --- | --- | --- |
| reference | 44.1, 40.9 | 46.2, 75.2 |
| **a hop with a phone that is no hub counts 1.5 times** | 45.6, 42.2 | 48.2, 77.8 |
| **a channel between hubs counts once, not 1.8 times** | 44.9, 42.0 | 48.2, 77.8 |
| it counts 3 times | 42.6, 39.6 | 48.6, 74.2 |
| a hedge after 0.5 expected delays, not 1.5 | 42.1, 38.9 | 48.2, 76.6 |
| after 0.2 | | 46.2, 76.0 |
| after 9, with 4% fewer bytes | 44.1, 41.2 | |
| an attempt needs 0.6 of its expected delay, not 0.1 | 45.1, 41.2 | |
| relays admit a lock with 0.05 of the delay left, not 0.3 | 43.7, 40.6 | 46.4, 75.4 |
| up to 200 s and 150 s more per hop, not 40 s | 44.2, 41.3 | 47.7, 74.6 |
| the last hop counts 1.3 times, not 2.3 | 44.9, 41.3 | 48.6, 76.0 |
| a smaller charge for locking a scarce balance | 43.5, 40.0 | 46.9, 76.2 |

The two bold rows are in 9c0a369, with a hedge after 2 delays. Together, with reservations on and
`scattered` ending at 3,300 s, they raised the saved share from 33.5 to 34.8. The model had favoured the charge for busy channels by 2
points; in the simulator, channels of phones wait too.

## What failed

- **No mode at all.** With every missing path treated as carried, `port-halder` (1,260 nodes, seed 3) lost 1.7 points of remote
  payments: locks went toward flat phones and were hedged minutes later. A payer that sees four fifths of its hubs live now
  probes first, and a live route brings a hedge forward. That won back 1.0.
- **Trusting "unreachable".** News can be minutes old inside a live component. In `thin`, 21 of 756 counter payments made no
  attempt although a live path existed. Probing anyway, admitting the own lock, and no longer guessing a delay for kiosks that may be
  live left 7, and raised the share on time from 75.9 to 77.9%.
- **Treating an old sighting as a carry delay** while the mesh still thought a path possible cost 9 points of counter payments in `port-halder`.

## What is left

The whole of `scattered` had 57.8% of the ceiling committed and 47.5% saved in the reference run. At their deadline, the payments were:

| state | share |
| --- | --- |
| saved | 44.0% |
| a lock waits unsigned behind its channel's pending list | 16.6% |
| a lock is in flight | 15.5% |
| the accept, the secret or the receipt is in flight | 15.5% |
| every attempt failed, or the release is in flight | 6.0% |
| no attempt | 2.5% |

A lock's flight takes 110 to 175 s at the median and about 800 s at p90, while the median phone spends its whole byte budget.
No route cost moved the result by 2 points, so the limits are the mesh's tail and the one pending list per channel
([stop-and-wait.md](stop-and-wait.md)).

In `patchy`, only 268 of 1,259 counter payments (21%) have a channel path inside the payer's radio component for the 2 s
after they start. The bound of 37% counts journeys over links that come and go within the 5 s, with one message per hop.
