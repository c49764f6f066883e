# The list of invoices ended early

**Found by:** a tester of the API and the bindings.

**Symptom:** While another client created invoices, a page had 49 of 50 entries and no `next_before`, so older paid invoices were
never listed.

**Cause:** The page took its ids from the durable index, and then dropped one that the open transaction had pruned. A short page
counts as the last.

**Fix:** The scan widens until the page is full or the index ends.

**Test:** `lab/conformance/tests/conformance/invoice_paging.rs`. It drives the engine, since real processes hit the window of one
commit only by chance.

**Cost:** A second scan for a page that meets a pruned invoice.
