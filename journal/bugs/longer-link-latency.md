# A longer latency was taken for a queue

**Found by** a wallet test, `forced_close_of_a_middle_channel_settles_a_payment_on_every_hop`, which failed now and then on a loaded machine.

**Symptom.** A link's delay went from 0 to 700 ms each way, and the next invoice payment failed with `timeout`.

**Cause.** The first guess, a retransmission timeout that never adapts, was wrong: a trace showed one stall at each end. The pacer counts everything above the least
round trip as queueing delay, and that minimum rises by 1/256 per sample. So it paused 2 s before every frame that was not a payment message for the neighbor, and each frame restarted the pause.
A one-byte query took 4.2 s over the link, and the lock was signed after 12.3 s. An interactive payment gives up after 14 s.

**Fix.** Round trips pause a link only beyond 512 B/s, after a burst of 8 KiB. The longest pause already allowed a UDP link 600 B/s in full frames. Waits in the driver pause a link as before.

**Rejected.** A minimum that rises faster would hide a standing queue on a congested radio.

**Tests.** `longer_latency_does_not_pause_light_traffic` in the mesh. With 24 runs of the wallet test at once, 1 of 24 failed before, and runs took 35 to 42 s; afterwards 0 of 72, in 24 to 30 s.

**Cost.** A link whose driver hides its queue can add 8 KiB to that queue before it yields. Traffic above 512 B/s is still slowed after such a change, until the minimum has risen.

**Expected to fail:** `longer_latency_does_not_slow_relayed_traffic`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).

## Later

Four round trips over 4 s that differ by at most a quarter of their excess now set the minimum. A queue is not that steady, since its links pause; and one short round trip undoes a wrong guess.
Draining the link first was rejected, because the queue may be that of other links. The test passes for 100, 300 and 700 ms, and [six towns](../measurements/mesh-fixes.md) gave identical results.
A longer path with more jitter than that still follows the slow drift.
