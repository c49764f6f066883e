# `sim` reported a broken promise on a slow disk

**Found by** a tester of the mesh, with `fsync_ms = 6000`. 22 of 30 random chains ended with "funding lock ... is open after the drain".

**Cause.** The simulator ended the drain after 2 s without a change, which is less than one such commit. The nodes ended the lock correctly a little later.

**Fix.** The quiet time is at least four commits.

**Test.** `drain_waits_for_the_commits_of_a_slow_disk` in `tests/sim.rs`. **Cost.** None up to `fsync_ms = 500`.
