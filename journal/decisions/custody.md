# Custody: how many copies, and how they find a phone

Replaced by [replication](replication.md). The code is in `e099bb6`.

## Problem

`islands` committed about a third of its payments. The first guess was that walkers carried messages
much slower than they could, and that epidemic replication would fix it. That guess was wrong. These
are the times from a lock's signature to its arrival (6,300 nodes, seed 1), with the earliest journey
of a sample of 60 messages per row:

| sender to receiver | districts apart | earliest journey, p50 | before, p50 / p90 | after, p50 / p90 |
| --- | --- | --- | --- | --- |
| kiosk to kiosk | 1 | 331 s | 428 / 714 s | 430 / 697 s |
| kiosk to kiosk | 2 | 586 s | 967 / 1,355 s | 925 / 1,264 s |
| kiosk to phone | 1 | 330 s | 544 / 1,418 s | 450 / 1,027 s |
| phone to phone | 1 | 322 s | 648 s / not arrived | 473 / 1,298 s |
| phone to phone | 2 | 605 s | not arrived | 963 / 1,665 s |

Each lock had at least 30 minutes to arrive. Between neighboring districts' kiosks, directed custody
was already within 1.3 times the earliest journey. The losses were in messages to phones, which moved
faster than their forwarding pointers, and in routes: 7% of the payments first tried a route that
crossed ten gaps or more.

## Options

Shares are of the ceiling, for `islands --node-count 2100 --duration-s 3600`, seed 1, one run each.
That town has fewer phones with two kiosks than the full one, so its shares are lower.

| change, cumulative | committed | saved | payment bytes per channel hop |
| --- | --- | --- | --- |
| carried forwarding pointers and announcements (`ac2147e`) | 21.9% | 15.6% | 5,999 |
| location gossip, retained copies, routes priced by phone locations, slower retransmission | 23.1% | 15.9% | 5,948 |
| a phone stays partitioned between districts; early partition detection; more walkers per copy; retransmission on approach; no funds share at phones; no extra weight on the last hop | 27.8% | 18.8% | 2,424 |
| charges for unreported phone channels and for scarce balances (`12227f9`) | 29.0% | 19.3% | 2,300 |

The rows also include unrelated work on the router and the mesh, and the changes within one row were
not all measured apart. At full size, the first three rows took the payments with a deadline in the
first 5,000 s from 32.0% to 38.7% committed.

Gossip alone disappointed: messages arrived, but the routes were still hopeless. The long routes came
from a bug. A payer that retried while it walked through a gap had no kiosk, took the town to be
connected, and chose a route by hop count. Its locks then blocked channels for an hour.

Variants of the forwarding rules, on the first 3,600 s of the same town:

| variant | committed | median phone, bytes an hour | kept |
| --- | --- | --- | --- |
| reference | 18.5% | 746,000 | |
| three times as many unpredicted walkers get a copy, and twice as many predicted ones | 19.8% | 926,000 | yes |
| a cheaper adjacency in the delay vector (8 s for 20 s), and a shorter wait for one | 18.3% | 807,000 | no |
| a walker keeps its copy after a handover, and no message follows a lost phone | 18.4% | 764,000 | no |

Epidemic replication was not built. The town sends on the order of 100 messages a second, which would
fill every 250 kbit/s link. A [model](stop-and-wait.md) gave 2 points for crossings of 380 s instead of 430 s.

## The number of copies

`--set mesh.custody_copy_count=N` at `12227f9`:

| copies | committed | saved | median phone, bytes an hour |
| --- | --- | --- | --- |
| 0 | 14.5% | 14.0% | 310,000 |
| 1 | 22.6% | 16.7% | 528,000 |
| **3** | 29.0% | 19.3% | 840,000 |
| 6 | 29.3% | 19.7% | 1,017,000 |

Six copies gain 0.4 points over three, and take the median phone past 1 MB an hour.

## Sparse traces

The first 10 hours of the SFHH trace with 1,200 remote payments have a ceiling of 5.8%, or 70 payments.
With at most 8, 64 and 255 sprayed copies, 12, 12 and 13 were saved. Spraying without the 10 s delay
changed nothing. So the limit there is not replication: a payer cannot know which channel's ends will
meet. At `12227f9`, 16 are saved, and payment bytes per channel hop fell from 1.2 MB to 61 KB, because
nodes away from kiosks retransmit less often.
