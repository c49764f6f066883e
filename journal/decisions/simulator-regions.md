# Ten full days of `storm`: fewer packets, and a region for each thread

## The problem

Ten days at 6,300 nodes in 2 hours leave 8.3 ms for each simulated second. The first day's trading hours took 41 ms, with 270 ms of work ([before](parallel-simulator.md)).
**The target is still missed:** the first hour now takes 12 to 17 ms, the peak hour about 60, and the hour after it 19 to 25. Ten days come to an estimated 3 to 3.5 hours. That estimate guesses the nights, which were not timed at full size.

Real times are single runs on an otherwise idle virtual machine with 32 AMD EPYC cores, of `storm --seed 301` with `--skip-drain --history none`. Profiles and counts of smaller towns come from a busy machine.

## Where the work went

A build with counters followed each packet from its sender. Transmissions a second, at 6,300 nodes with prepared wallets, 40 to 50 minutes into the storm:

| packets | count | why |
| --- | --- | --- |
| copies around a next hop | about 950 | A packet for a sleeping phone gets no proof of delivery, so the relays on its path each sent a copy. |
| announcements and pings | 274 | Most are pings to phones that have not woken since the storm began. |
| map updates and vicinity records | 264 | Links between kiosks at the limit of their range: 0.55 new records a second, each sent about 900 times. |
| publications, pointers and notices | 275 | Each wake of a leaf at a new kiosk. |
| requests to close a reservation | 158 | Nearly all go to a funder that sleeps. |
| reports of a missing route | 106 | They answer the rows above. |
| table requests and replies | about 130 | One link each, but an import takes 170 µs. |
| all | 2,519 | Protocol messages of payments and reservations were about 130. |

The profile is flat, since most inputs relay one packet, and wait for memory. A night at 630 nodes also showed [packets that circled](../bugs/circling-lookups.md).

## Changes of the product

| change | behavior | measured by itself |
| --- | --- | --- |
| The map's edges lie in one table, with their reverse costs. Tests for a minor change stop at the weight that decides them. | same history | On one thread, without prepared wallets, long timeouts at kiosks fell from 38 to 12 a second, and from 6.2 to 3.0 ms a second. The two runs sampled different minutes. |
| A relay copies one unproven packet per neighbor and 5 minutes, unless a customer waits, a copy has arrived, or the neighbor is suspect. | changed | In `packets_for_a_sleeping_leaf_are_seldom_copied_around_honest_kiosks`, 20 packets cause 954 transmissions without it, and at most 480 with it. |
| No request to close is sent to a channel peer that is asleep. | changed | Not by itself. |
| Where phones sleep, kiosks poll tables every 40 s instead of 12. A minor map change waits for 60 record intervals at 300 kiosks instead of 15. | changed | 630 nodes, 4 hours, with 60 intervals: 79.2% on time before and after, remote payments 65.4 and 65.6%, radio bytes 4% lower. |
| Channel paths are searched without branches, and a flow stops when no path is left. | same history | Not by itself. |
| Radio costs are shared by two amounts, a kiosk's estimate of another kiosk reads only the map, and a plan hashes no addresses. | same history | Not by itself. |

At full size, with the new engine, the first hour took 17 to 25 ms a simulated second with the first change and the counters, and 13 to 15 with the first four. With the fifth, the pauses below,
other changes of the project and a timer on each input, it took 12 to 17, so no further gain is shown.
The limit on copies slows the detection of a neighbor that drops only packets for which no customer waits, where most packets are undeliverable anyway. The delay was not measured.
Counter and remote payments on time, in percent, one run each:

| town | without the limit | with it |
| --- | --- | --- |
| `port-halder` at 840 nodes, with 4 kiosks that drop packets | 76.2, 78.0 | 75.6, 78.0 |
| `storm` at 315 nodes for 3 hours, with 2 such kiosks | 83.3, 65.5 | 83.6, 66.5 |
| a burst of payments at 1,890 nodes, all honest | 86.6, 54.6 | 86.9, 54.7 |

## The engine

The scheduler gave each task to any free thread, under one lock. Now each thread has a *region* of 16 adjacent cells. A cell publishes its first unfinished window in an atomic byte,
and runs once its neighbors have reached that window. A thread helps in another region when that region's thread has been away for 5 µs. No result depends on this, as before.

Seconds for the first 960 s without prepared wallets, and the time in nodes and links over the whole run:

| engine | threads | help after | storm | work |
| --- | --- | --- | --- | --- |
| one scheduler | 32 | | 13.1 | 136 |
| | 16 | | 11.9 | 120 |
| regions | 32 | 5 µs | 8.2 | 125 |
| | 32 | 20 µs | 9.6 | 132 |
| | 32 | 100 µs | 9.1 | 117 |
| | 16 | 20 µs | 8.0 | 101 |
| | 8 | 20 µs | 10.5 | 95 |
| regions, pauses between polls, and the later product | 32 | 5 µs | 7.9 | 108 |
| | 24 | 10 µs | 7.1 | 85 |
| | 16 | 5 µs | 7.7 | 86 |
| | 16 | 30 µs | 7.6 | 77 |

The price is that idle threads poll: a run uses all of its cores, of which about a quarter compute.

## What stands in the way

Every setting from 16 to 32 threads is within a tenth of the others, so the scheduler is no longer the limit. Long inputs are. Milliseconds per simulated second in inputs of over 100 µs, with prepared wallets:

| input | minutes 40 to 60 | first 5 minutes of the peak | typical length, µs |
| --- | --- | --- | --- |
| protocol messages, mostly signatures | 2.6 | 40 | 200 |
| searches of payments | 1.3 | 25 | 500 to 2,700 |
| searches of reservations | 4.0 | 22 | 500 to 1,400 |
| answers to route queries | 2.4 | 20 | 700 |
| table imports | 6.1 | 6 | 170 |
| a kiosk's other timers: by their rate, its offline attempts to sync | 3.9 | 4 | 900 |
| all | 28 | 161 | |
| real time | 12 | about 47 | |

So only two or three long inputs run at a time. At the peak, each payment also ends an epoch while its payer waits for the invoice, and all threads meet there. The next steps would be:

- An offline kiosk builds and signs a whole sync every minute, and scans all its funding locks for it. A test of the connection could precede that. It runs all night too.
- A search builds its snapshot and all its costs again at each event.
- Reservations cause more searches than payments do, outside the peak.

The syncs and the searches were [shortened later](../measurements/node-computation.md).

After a reboot of the whole town, as `--resume` causes, the mesh of the prepared town was still congested four minutes later. That was not traced, and the city was not run again.

## Wrong guesses

- I expected a core's cache to halve the work. It fell by a sixth with 16 threads, and hardly with 32.
- I expected the wake announcements of leaves to dominate. They are about 4 of 420 messages a second.
- I took the night's probes for a search in a loop. The packets were looping instead.
