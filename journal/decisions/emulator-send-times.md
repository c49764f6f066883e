# The emulator starts a frame when its node sent it

**Problem.** A frame entered the link model when it reached the emulator. Its wait in the gateway's batch, the network and two threads so added to the latency of every link.

**Choice.** Each packet carries its sender's monotonic clock. The emulator takes a session's fastest packet of the last 5 to 10 s to have had no delay, and starts each frame earlier by its excess over that one, by at most 100 ms.
The machines' clocks need not agree, and no frame arrives before the model's time unless they drift.
