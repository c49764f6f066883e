# Idle phones

## Problem

94% of a ten-day run's frames were upkeep. A build with counters gave the causes, per node and hour, in
`port-halder --node-count 840 --seed 303` with one payment an hour: 3,955 frames, of which 1,547 were bare acknowledgements.

| messages on links | count | why they were sent |
| --- | --- | --- |
| advertisements | 858 | every change of a route went to every neighbor |
| `Register`, `PathChanged`, `Lost` | 449 | a phone behind walkers changes its path every 25 s |
| `Publish`, `Published` | 352 | a new anchor after five kiosks or three minutes, 6.5 links away |
| hellos | 327 | one for each end of each contact; 85% of those are between two phones |
| handshakes | 303 | with the first hop of every route, used or not |
| announcements, and the probes that each one started | 264 | mostly from the router, for every phone that stood still |
| `Moved`, `Located`, `Departed` | 185 | |
| the kiosk map | 121 | |
| routing tables | 111 | every kiosk asked four others every 12 s |

## The least that the job needs

A phone meets 25 kiosks an hour, and 60% of the phones hear one at any time. Two hellos for each of those contacts, about 20 registrations with their handshakes and pointers, and the kiosk map
come to about 400 frames per node and hour. That is a ninth of the old figure, with nothing for the phones that hear no kiosk, for cuts, or for searches. A tenth would need kiosks that do not track phones at all.

## Steps

A throwaway program ran the meshes alone on the contacts of `port-halder --seed 303`, without payments or reboots. The figures are frames per node and hour, one run each.
The backbone of the smaller town is cut for most of the time.

| | 1,260 nodes | 840 nodes |
| --- | --- | --- |
| before | 2,646 | 3,414 |
| idle phones and lazy publication; every phone without a direct kiosk relays a solicitation | | 2,435 |
| only phones without a route relay it | 1,059 | 1,961 |
| it is relayed only when the neighbors offer nothing; only bridges get unsolicited offers; retractions and upkeep between kiosks ask for no acknowledgement | 828 | 1,721 |

The last row's acknowledgements account for about 120 and 160 frames of its gain. With 600 messages an hour, one search for an absent phone instead of three saved 84 of 1,006.

## Whole nodes

| town | frames per node and hour | counter on time, % | remote, % |
| --- | --- | --- | --- |
| `port-halder`, 1,260 nodes, one payment an hour | 3,512 → 1,288 | | |
| the same with 180 an hour, for two hours | 3,747 → 2,167 | 91.7 → 91.7 | 78.7 → 78.7 |

In the first row a phone's own frames fell from 2,164 to 792, and table requests and replies from 111 to 27. The next rows are of earlier commits of this change, whose kiosks became busy sooner.

| town | frames, millions | counter on time, % | remote, % |
| --- | --- | --- | --- |
| `port-halder`, 1,260 nodes, its peak | 2.70 → 2.52 | 90.4 → 90.1 | 83.6 → 84.0 |
| `payday`, 630 nodes | 2.90 → 2.62 | 60.5 → 60.5 | 68.9 → 68.6 |
| `scattered`, 420 nodes, 2,400 s | 8.57 → 8.59 | 2.4 → 2.8 | 28.0 → 29.0 |
| the second generator's `half-connected`, 3,600 s | 8.49 → 8.58 | 32.1 → 32.1 | 47.8 → 43.5 (one payment) |
| its `sleeping`, 10,000 s, mean of three seeds | 4.38 → 3.33 | 71.3 → 70.9 | 25.8 → 26.0 |
| its `lossy`, mean of three seeds | 7.58 → 7.24 | 89.1 → 87.6 | 87.5 → 87.7 |

## What failed

- **Idle at the peak saves nothing.** Searches and wake-ups cost as many frames as the registrations did, and a search missed a sixth of the phones that hear no kiosk. So a busy kiosk keeps its phones active.
- **Lazy publication under load cost `lossy` 1.5 points**, the last row above. We first blamed idleness. Means of three seeds: 87.5% with no phone ever idle, 88.5% with every frame
  acknowledged, and 89.2% with the old publication and the router's announcement of every settled phone. Phones at a busy kiosk now have those two again, which gives 88.9%, and 87.2% of the remote payments. The other rows were not run again.
- **Idle phones that check in at once**, as the busy mode, cost as much as active ones: without a spare route, each loss of a path is a solicitation.
- **Busy from three or five recipients** kept most phones active at a twentieth of the peak.
- **Leases that are always renewed** were periodic traffic in towns where no phone is ever idle. Such a lease now has no end, and is cancelled.
- With lazy publication, a resolver that a phone had visited could name a pointer that had expired. A phone now publishes within an hour of any move.

## What stands in the way

Of the 1,288 frames that remain, the mesh alone has about 830. In that run idle phones sent 300, phones that were cut off or relayed a solicitation 125, and kiosks 350.
The rest comes with reboots, pings, table requests and the searches that these cause. A town with a lasting cut or without a connected backbone saves much less or nothing,
because bridges and bundles need every contact.
