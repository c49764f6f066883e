# The simulator deleted a user's directory named `checkpoint`

**Found by** a tester of the simulator.

**Symptom.** A run of over a day deleted `checkpoint/` in its `--out`, whatever that held, and exited with 0.

**Cause.** It refused the directory only if that had the state of an interrupted run.

**Fix.** A run marks the directory that it creates, and refuses any other that is not empty.

**Test.** `run_with_checkpoints_refuses_a_foreign_directory_of_that_name`.
