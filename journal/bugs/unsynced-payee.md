# Saving a payee answered `unavailable` after it took effect

**Found by:** a tester of the storage.

**Symptom:** With a failing sync of the directory, the answer said that nothing had changed, and the payee was listed.

**Cause:** Every I/O error had that code, also one after the rename.

**Fix:** After a failed write the file is read back. Unless it is known to lack the change, the answer is `interrupted`, and the
command exits with 4.

**Test:** `payee_that_is_saved_but_not_synced_is_reported_as_interrupted` in `tests/wallet/request_effects.rs`.

**Cost:** None.
