# Which tests a newcomer runs

**Problem.** A design review estimated over an hour for `cargo test --workspace` on 4 cores, 15 minutes of it without output, and a risk of running out of 8 GB.
A run with per-test times showed where that came from:

| part | cost before |
| --- | --- |
| all models, as one test | tens of CPU minutes; 56 after the later models were added |
| 535 tests on real processes | 2,001 s in sum, but only 492 CPU seconds. The 120 above 5 s took 1,381 s |
| conformance tests without the models | 389 CPU seconds, and 9.5 GB at three threads; one test alone held 5.2 GB |
| 22 cluster tests | 124 s at three threads |

**Options.**

- *Skip the large models by a list.* It needs upkeep, and goes stale silently: two models had grown fourfold and sixfold without anybody noticing. Instead every model has two tests.
  `partial::NAME` stops after 20,000 steps, and `complete::NAME` is ignored by default. A new model needs no decision, and all 118 partial searches took 14 s at four threads.
- *Run the process tests on more threads than cores,* since they mostly wait. Cargo can set that only for all tests, and the conformance tests would then exceed 8 GB.
- *Leave the process tests out of the default command.* A newcomer would then run nothing end to end.
- *Ignore the slow tests, and run them in a stage of their own.* Chosen. 122 tests got `#[ignore = "slow"]`, by their measured times, with no change of their bodies.

**Result.** 549 s and 1.9 GB under `taskset` on 4 cores, after the build, while other work used the same cores. That was one run, and it is close to the limit of 10 minutes.

**The virtual clock.** `lab/testnet` runs whole nodes and a ledger on an event queue. The two tests that had their own harness for this take 0.17 s on it.
New tests of routes, quotes and reservations use it. The existing process tests were not moved, except one, since most of them also check a command's text or exit code.

**What went wrong.** The rename of *visit* to *sync* was a token-wise script. It also hit a serde visitor and a model checker's "visited" states, which the compiler and a reading of the comments caught.
The simulator's history was not compared across that commit. The load audit's own receipt parser was overlooked when receipts got version 5, and only a run of every test showed it.
