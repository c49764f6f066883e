# The first opening after a recovery was refused

**Found by** a tester of the ledger's recovery.

**Cause.** The ledger changes no proposal before it has the wallet's report (X7), and the wallet learns of the recovery only from the answer to that same sync.

**Fix.** A node sends a rejected request again if the answer names a recovery that the sync had no report for. Exempting dismissed recoveries at the ledger would have left the ended ones.

**Test.** `first_opening_after_a_recovery_succeeds` in `lab/testnet`. It replaces a test of the engine alone, which cannot repeat a client's request.
