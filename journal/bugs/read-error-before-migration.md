# One read error on a 0.1 store was reported as corruption

**Found by** a tester of the storage.

**Symptom.** After a single `EIO` at its start, the node exited, and advised moving an intact store away.

**Cause.** A failed read of the first four bytes counted as "not version 1", so the file was opened as a later version.

**Fix.** The error is returned, and the boot is retried as after any fault of the device.

**Test.** `start_faults::read_error_on_a_store_of_version_1_is_retried`. **Cost.** None.
