# `cluster worker` deleted real wallets

**Found by** a tester of the clients. A worker's `--data-dir` was the directory in which `ledger setup --homes homes` had run. The run exited with 0, and the
only copies of the wallets' keys were gone.

**Cause.** Each run removed `homes/` and `node-logs/` without looking at them.

**Fix.** A run leaves a marker file in both. The worker refuses, at its start and before the removal, a directory that has entries and no marker, or an entry
that is not named after a node or a snapshot. The marker alone would not protect homes that are set up there after a run. Renaming the directory was
rejected, since it only makes the collision rarer.

**Test.** `worker_deletes_no_homes_that_it_did_not_create` in `tests/cluster`. **Cost.** The directories of a run of release 0.3 must be deleted by hand once.
