# Concurrent runs of `ledger setup` lost addresses

**Found by** a tester of the operator's commands. Two runs on one `--homes` exited with 0, and `addresses.csv` had the names of one.

**Cause.** Each run read the file at its start and replaced it at its end.

**Fix.** A run waits for a lock on `ledger.key`, and refuses a `--homes` that another process has locked. The second lock alone would let two runs of one
roster with different `--homes` both pass the check for earlier wallets.

**Test.** `rosters::concurrent_runs_keep_every_address`. **Cost.** Runs are serial.

**Later.** The second lock was on the directory, so any user who could open it could make a run refuse. It is now on `.setup.lock` in it, with mode 600.
A run creates that file only after its checks, and stops if another run has created it meanwhile. Test: `rosters::only_the_private_lock_file_in_homes_stops_a_run`.
