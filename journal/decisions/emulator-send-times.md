# The emulator starts a frame when its node sent it

**Problem.** A frame entered the link model when it reached the emulator. Its wait in the gateway's batch, the network and two threads so added to the latency of every link.

**Choice.** Each packet carries its sender's monotonic clock. The emulator takes a session's fastest packet of the last 5 to 10 s to have had no delay, and starts each frame earlier by its excess over that one, by at most 100 ms.
The machines' clocks need not agree, and no frame arrives before the model's time unless they drift.
A frame never starts before its sender's queue had room. The way back from the emulator still adds its batch, about 1 ms.

## Gain

[A patch](../measurements/frame-trace.patch) for 2e13f257 records each frame at both nodes, and `K_OLD=1` turns the change off. The excess is a frame's time beyond its airtime and latency, so it includes the link's own queue.

| | processes | the machine's load | excess, ms: 10th percentile, median |
| --- | --- | --- | --- |
| from the arrival | 630 | about 100 | 1.25, 3.55 |
| from the send time | 315 | about 50 | 0.38, 1.83 |
| from the send time | 1,575 | a machine of its own | 1.01, 2.24 |

The first two rows differ in size and load, so they only suggest the gain. Side by side at 1,575 nodes, the median counter payment took 1.12 times the simulator's before, and 1.05 times after.
That run also had the [renamed copy marker](renamed-copy-marker.md). Nothing was measured between machines.

## Options that were not built

| option | why |
| --- | --- |
| Shorter batches | Between virtual machines, [unpaced batches](emulator-process.md#batches-between-machines) cost 7 points. |
| Send frames early, and hold them in the gateway | A session is one ordered stream, so a held frame would delay the credits behind it. |
| Hold them in the node | It doubles the node's wake-ups, which are its largest cost. |
| Deliver every frame earlier by the mean lag | Some frames would beat the model. |

## A lost machine

The emulator noticed a silent gateway after 2 s, and only then started the radio's loss detection. So neighbors kept their links for 4 s, against the simulator's 2. The loss now dates from the gateway's last answer. Its gain was not measured alone.

**Tests.** `lab/emulator/src/process/tests/timing.rs`, on a virtual clock.
