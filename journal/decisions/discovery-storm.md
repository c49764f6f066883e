# The discovery storm

## Problem

In `aid-truck`, 5,000 residents pay strangers within 10 s. No cache holds those routes, and counter payments
continue meanwhile.

## Flooding, as the baseline

`routing.flood_search=true` (last in e099bb6) keeps no tables. A search goes to every funded channel, up to the hop limit, and
each node forwards it once, or again if it arrives over a shorter path. It uses the same mesh and priorities, and
nothing spreads its burst. Seed 2, at 26df817:

| town | search | burst saved in 2 minutes, of the ceiling | counter on time before | during | a minute later | median phone sends per hour |
| --- | --- | --- | --- | --- | --- | --- |
| 1,260 nodes, burst of 1,001 | flood | 22.6% | 88.0% | 19.4% | 74.4% | 913 kB |
| | tables | 95.9% | 87.6% | 91.4% | 86.8% | 155 kB |
| 6,300 nodes, burst of 5,020 at 150 s | flood | 1.2% | 68.7% | 16.4% | not run | 1,291 kB |
| | tables | 91.3% | 92.7% | 94.0% | not run | 327 kB |

In the small town a flood finds routes as well as the tables do, until the burst. Then searches queue behind
each other, and the counter payments' searches wait with them. At full size the ordinary peak already costs it 24 points.

## With tables, the locks are the storm

A table needs no search, so 5,000 locks left at once and filled the links that counter payments need. Two things
now hold them back. A kiosk that several payers ask tells them to start at a random time (92f0234), and a remote
payment waits for a probe, which yields to locks on a full link.

Full size, seed 2, burst at 450 s; counter payments were 95.05% on time before it in every row.

| version | spread | burst saved in 2 minutes, of the ceiling | counter during | a minute later |
| --- | --- | --- | --- | --- |
| waits one probe round, and only for phone relays | 90 s | 95.3% | 87.7% | 91.3% |
| 6c25485: waits 4 rounds, and never locks again on a hop that refused | 90 s | 94.9% | 91.8% | 94.7% |
| 2a36c60: waits 12 rounds | none | 94.9% | 90.3% | 94.9% |
| the same | 40 s | 94.7% | 91.5% | 94.9% |
| the same, chosen | 60 s | 94.2% | 91.5% | 95.1% |

The mesh also changed between the first three rows. Once payments wait for probes, the spread is worth only
about one point; the last two rows are equal within noise.
