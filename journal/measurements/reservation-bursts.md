# 1,000 reservations at once

**Problem.** Through one relay, 1,000 took 35 to 43 times as long as 200, and some failed. `lab/scripts/reservation_burst.py` measures it on real processes.

| cause | change | effect |
| --- | --- | --- |
| The relay queued 512 funding locks and refused the rest | It queues up to its free slots | None was refused since |
| The relay forwarded 200 probes a second | 1,000 | Nothing by itself, because of the next row |
| Encrypted probes overflowed a 24 KiB link queue, and a lost probe costs almost 4 s | The queue grows with the link's rate | From 20 or 100 wallets, 1,000 take 0.5 to 0.8 s instead of 4 to 4.9 s, and 200 take 0.2 to 0.5 s |
| The kernel dropped a quarter of the datagrams | A receive buffer of 2 MiB | An eighth of those drops; closes from 1,000 wallets take 1.3 to 1.7 s instead of 1.8 to 5.7 s |

**Still open.** With one wallet per reservation on 8 cores, 1,000 take 1.7 to 6.9 s and 200 take 0.3 s. The next section has the cause.

Pausing the relay to make the burst simultaneous misled: the pause itself outlasts a probe's timeout.

## One wallet per reservation

The links' retransmissions are what is superlinear. The relay needs about 0.25 s for 1,000 probes, but each wallet repeats its frame after 20 ms and soon stalls its link.
The relay's socket then dropped 8,000 to 17,000 datagrams, and its own links stalled 600 to 700 times. It got 1,800 probes or more, of which about 700 reached the vendor.
A wallet whose probe was lost waits almost 4 s.

| variant, on 8 cores | 1,000 open, s |
| --- | --- |
| unchanged (200 take 0.26 to 0.29 s) | 4.6, 2.0, 1.6, 6.3, 1.8, 6.2 |
| read 2,048 datagrams at once, and before each timeout | 5.8 |
| the same, with 32 payloads between reads and larger queues | 2.8 |
| larger queues and a larger hold buffer | 4.4 |
| every link timeout is at least 200 ms | 1.3, with no drop and no stall |
| the second timeout is 400 ms where a frame's airtime is below 0.1 ms | 1.4, 4.3, 4.9 |
| every timeout but the first is 400 ms where it is below 1 ms | 1.4, 1.3, 1.3 |

The last variant is linear, but is not adopted: it makes `forced_close_of_a_middle_channel_settles_a_payment_on_every_hop` fail in every run. There a link's delay jumps to 700 ms
just after a restart, and the payment times out. That test passed with 100 ms, but not with 200, and exempting new links did not help. The cause of that test's failures was [traced later](../bugs/longer-link-latency.md), and the variant was not tried again.

## A close that takes 140 s

With 1,000 wallets on a loaded machine, three runs of cdf1f41 had 3, 604 and 68 reservations `closing` after 20 s. Those inspected were still `open` at the vendor.
In the first two runs, 3 and 305 waited until 136 s or later. Neither 100 wallets (six runs) nor pausing the vendor for up to 7 s (e78eebd) reproduced it.

A link that stalls for 0.5 s reports the close request as undeliverable, so its timer gets the carried timeout: 90 s and four carry delays of at least 10 s. When the link returns, the mesh
routes the request once, and a full queue can drop that copy. Pings and new routes end the timeout only for channel peers, and a kiosk notifies at most 12 waiters.
`lab/sim/tests/retransmission.rs` shows this on three nodes.

The sender now tests any other receiver with an echo request after 8 s, and at doubling intervals. Not tried: a shorter carried timeout, whose repeats cost hundreds of copies; and the
mesh's pings, which would name payer and payee to every carrier.
