# Open: a pruned invoice is reported as lost history

**Found by** a tester of the clients.

**Symptom.** After 16,384 later invoices, an intact node said of a cancelled one that it "cannot know whether it was paid: it has lost part of its history".

**Cause,** by a reading of the code. `confirm_no_invoice` takes every id with the node's own tag and no record for a loss, although the node deletes old unpaid invoices.

**No fix was tried.** The node could keep a tombstone, or say that the record was deleted or lost.

**Test.** `pruned_invoice_is_not_reported_as_lost_history` is expected to fail.
