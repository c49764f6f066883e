# 1,000 reservations at once

**Problem.** Through one relay, 1,000 took 35 to 43 times as long as 200, and some failed. `lab/scripts/reservation_burst.py` measures it on real processes.

| cause | change | effect |
| --- | --- | --- |
| The relay queued 512 funding locks and refused the rest | It queues up to its free slots | None was refused since |
| The relay forwarded 200 probes a second | 1,000 | Nothing by itself, because of the next row |
| Encrypted probes overflowed a 24 KiB link queue, and a lost probe costs almost 4 s | The queue grows with the link's rate | From 20 or 100 wallets, 1,000 take 0.5 to 0.8 s instead of 4 to 4.9 s, and 200 take 0.2 to 0.5 s |
| The kernel dropped a quarter of the datagrams | A receive buffer of 2 MiB | An eighth of those drops; closes from 1,000 wallets take 1.3 to 1.7 s instead of 1.8 to 5.7 s |

**Still open.** With one wallet per reservation on 8 cores, 1,000 take 1.7 to 6.9 s and 200 take 0.3 s. Some datagrams are still dropped, and probably a lost
probe sets the time. Before the larger buffer, one run of 15 still had a reservation opening after 150 s, and the previous release once took 140 s to close.
The likely cause is that a failed lookup gives the message the retransmission timeout of a carried one; no run confirmed it.

Pausing the relay to make the burst simultaneous misled: the pause itself outlasts a probe's timeout.
