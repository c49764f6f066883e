# A wallet that had lost history could rerun no batch

**Found by:** a tester of the wallet's commands.

**Symptom:** The advice to run the same command again ended with "may hold receipts that this wallet has lost", for a file written
after the loss.

**Cause:** The guard tested only whether the file exists.

**Fix:** It reads the file, and refuses only if the node lacks a payment that the file names, or the file is no result file. It
now also applies while the history is unverified.

**Test:** `wallet_that_has_lost_history_reruns_a_later_batch` in `tests/wallet/agency/faults.rs`.

**Cost:** None.
