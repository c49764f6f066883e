# A compressed list skipped the check for stray addresses

**Found by:** a tester of the ledger's tools.

**Symptom:** A `.csv.gz` with two tables side by side paid only the first, and exited with 0.

**Cause:** The check read the file a second time, without decompressing it. For the same reason a FIFO was read twice.

**Fix:** The file is read once, and the parser and the check share that text.

**Test:** `compressed_list_with_an_address_outside_its_column_is_refused` in `tests/wallet/agency/faults.rs`.

**Cost:** None.
