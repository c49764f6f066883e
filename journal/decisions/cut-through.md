# A counter lock on slow and lossy links

## Problem

Counter payments reached 90% of the ceiling in another generator's `lossy` town, 75% in `bluetooth` and 14% with `--crowded`.
Every message was traced at each link. This is the mean of the middle 40% of saved counter payments, in ms, in towns of 1,260 nodes:

| leg | `port-halder` | `lossy` | `bluetooth` | `--crowded` |
| --- | --- | --- | --- | --- |
| query, first commit | 54 | 253 | 234 | 194 |
| **the lock in drivers and on the air**, over 18 to 21 links | **508** | **1,426** | **1,682** | **4,257** |
| the lock in the mesh's queues | 0 | 15 | 15 | 140 |
| the lock on dead links or without a route | 8 | 90 | 49 | 107 |
| commits and turns at the relays | 23 | 154 | 53 | 149 |
| accept, secret and receipt | 67 | 245 | 212 | 505 |
| settlement and countersignature on the last hop | 153 | 325 | 335 | 906 |

The guess had been the mesh's queues. They hardly count: each relay waited for all 370 bytes of the lock, for the frames of others
that were already in a driver, and for any earlier frame that was lost.

**Roofline.** A link costs its latency, half its connection interval, and the airtime of what a relay waits for.

| ms per link | `port-halder` | `lossy` | `bluetooth` | `--crowded` |
| --- | --- | --- | --- | --- |
| calculated, for the whole lock | 23 | 50 | 69 | 170 |
| measured before | 24 | 79 | 80 | 227 |
| calculated, for a third of it, and the whole on each channel hop's first link | 17 | 42 | 50 | 122 |
| measured after | 19 | 66 | 67 | 186 |

## Designs

| design | verdict |
| --- | --- |
| The source divides a lock into packets | Not built: each needs a header of 34 bytes, a proof of delivery and replicas |
| A relay commits to a route at the first fragment | Not built: policing, queues, copies and replicas would all have to handle incomplete packets |
| **A relay sends the start on as a speculation.** The whole packet takes the ordinary path, and omits what that link has already carried | A wrong guess costs only bytes, under 0.5% of the busiest links' |
| A parity frame instead of sending frames twice | Not built: by calculation equally fast, and locks are 3% of the busiest links' bytes |

## Each change

Counter payments on time in percent, and their median in seconds. Seed 1, 1,260 nodes, the first 800 s, or 700 s for `lossy` below the
first row. One point is noise. Each row includes the earlier ones.

| | `port-halder` | `lossy` | `bluetooth` | `--crowded` |
| --- | --- | --- | --- | --- |
| before | 88.9, 0.81 | 83.4, 2.53 | 75.1, 2.54 | 21.3, 6.25 |
| a packet waits only for its own frames | | 84.3, 2.36 | | |
| cut-through in three fragments; no frame for a short remainder; urgent settlements twice | 88.8, 0.71 | 84.3, 2.27 | 76.5, 2.27 | 26.8, 5.69 |
| no bulk frame between the fragments | | 85.0, 2.21 | 76.7, 2.22 | 26.3, 5.54 |
| one acknowledgement for up to three fragments | 88.8, 0.71 | 86.5, 2.17 | 78.1, 2.18 | 28.0, 5.50 |

A lock now keeps pace with the probes that start beside it, whose frames then separated its fragments. Hence the fourth row.

| tried on top, and dropped | result |
| --- | --- |
| two fragments; four | `port-halder` 0.73 s; 0.71 s |
| no bulk frame on any link of the radio for 50 ms after a fragment | `lossy` 85.5, 2.17 |
| none on the ingress link for 150 ms | `bluetooth` 77.6, 2.24; crowded 29.6, 5.39 |
| a link stalls at a tenth, or ten times, the rate of false alarms | `lossy` 86.3 and 85.5. Only 4% of stalls are false |
| a bulk target delay of 8 or 100 ms; an urgent one of 500 ms | `lossy` within 0.8 points |
| deferred acknowledgements for resolutions too | two neighbors needed 2.07 s for 8 kB on a flooded radio, against the test's 2 s |

## What the late payments showed

- A counter lock that had waited for a relay's key was sent as `RemoteLock`. That was 10 of 71 late payments in `lossy`.
- In the first minutes of `bluetooth`, tables and publications fill the bridges. Announcements expired behind them, so relays refused
  locks toward vendors that were present.
- Two thirds of the table bytes on those links never arrived, and each phone asked again after 30 s.
- The kiosk's answer took longer than the 0.2 s that a payer waited, so it locked on a route from its older table.

`bluetooth` with 6,300 nodes, seed 1, first 260 s, whose ceiling is 90.4%:

| | counter, % | remote, % | links of a lock |
| --- | --- | --- | --- |
| cut-through | 59.4 | 30.7 | 25.3 |
| an unanswered ping counts only after minutes (dropped) | 59.3 | 31.4 | 25.1 |
| only an invoice's announcements as `Discovery` (dropped) | 60.7 | 32.1 | |
| all announcements and pings as `Discovery` (kept, without the pings) | 64.0 | 29.8 | |
| with that, one to every peer at every invoice (dropped: it tells the last relay who the payee is) | 65.4 | 30.3 | 25.2 |
| with both, no repeated refresh and none under congestion; the nearby query as `Lock`, and a wait that follows the latency (kept) | 67.8 | 34.6 | 22.7 |

The fewer refreshes alone gained nothing at the counter, and 2 points of remote payments.

## Estimates that follow the radio

A path's latency counted 8 ms of airtime per link at any rate, and a refusal 400 ms. Both now follow the measured radio. They were
run only together, except that the second alone gave `bluetooth` 0.3 points. With 6,300 nodes, seed 1, 900 s:

| counter, % (median, s) | `bluetooth` | `--crowded` | `port-halder` |
| --- | --- | --- | --- |
| before all of this | 67.6 (3.03) | 12.4 (7.44) | 91.4 (0.73) |
| the changes above | 76.5 (2.31) | 24.2 (5.86) | |
| later code, with rate labels and reputations | 77.2 (2.37) | 24.1 (5.88) | |
| with the measured airtime (kept) | 77.1 (2.32) | 27.9 (5.57) | 91.4 (0.64) |
| ceiling | 90.0 | 90.0 | 92.3 |

It also saves 8 and 15% of the payment bytes per hop. These changed neither Bluetooth town that they ran on by more than 0.8 points:
half the hedge's delay factor, twice the penalty for phones as relays, bulk frames of 110 bytes, and deferred acknowledgements
for every bulk frame that ends within a message.

In `bluetooth`'s first 50 s the kiosks' maps are incomplete, and 38% are on time. The later failures that were traced are mostly locks
toward phones that have moved or left. With `--crowded`, the median payment is still slower than 5 s.

## Not built

These bytes were counted, and none promised more than a few percent:

| bytes of | shares |
| --- | --- |
| the median phone in `port-halder` | frame overhead 25%, registrations 17%, acknowledgements 16%, repeats 8%, identities 7%, advertisements 7%, replicas 4%, tables 3%, counter locks 1% |
| its ten busiest links | frame overhead, packet headers and acknowledgements 12 to 13% each, notices of departure and return 14%, probes 9%, queries 7%, counter locks 5% |

- A tenth off the lock would save about 13 ms of 714, now that a relay waits for only a third of it.
- Accept, secret and receipt cross one link, so all of their bytes take 25 ms.
- A phone's bytes follow its changes of uplink. Halving them needs fewer changes, or no signed registration and link proof at each.
