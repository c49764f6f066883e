# A payout paid although its result file could not be written

**Found by:** a tester of the wallet's commands.

**Symptom:** `pay-all --json --out results/` paid, printed nothing and exited with 0.

**Cause:** Only a temporary file was tested beforehand. A failed write then skipped the summary, and `--json` hides warnings.

**Fix:** The real file is written before any payment ([why](batch-stale-result-file.md)). If the last write fails, the summary is
still printed, with `result_file` null, and the cause goes to standard error.

**Test:** `unwritable_result_file_stops_the_run_before_any_payment` in `tests/wallet/agency/faults.rs`.

**Cost:** None.
