# A killed payout left a result file with paid rows as failed

**Found by:** a tester of the wallet's commands.

**Symptom:** A second run paid a recipient and then lost its terminal. The file of the first run still said `failed`.

**Cause:** The file was written only at the end of a run, or at SIGINT.

**Fix:** Before the first payment, the file is replaced and synced with every unpaid row as `running`. That stays true after any
signal or a power loss. SIGTERM now also writes the final statuses.

**Rejected:** A handler for SIGHUP: it would end a run under `nohup`, and covers neither SIGKILL nor a power loss.

**Test:** `killed_run_leaves_no_paid_recipient_as_failed` in `tests/wallet/agency/faults.rs`.

**Cost:** One more write of the file per run.
