# A pruned invoice was reported as lost history

**Found by** a tester of the clients.

**Symptom.** After 16,384 later invoices, an intact node said of a cancelled one that it "cannot know whether it was paid: it has lost part of its history".

**Cause.** `confirm_no_invoice` takes every id with the node's own tag and no record for a loss, although the node deletes old unpaid invoices.

**Fix.** A node that has pruned invoices, and knows of no loss or restore, says that it deletes unpaid invoices and keeps paid ones. The code stays `unrecorded`, with exit code 4.
Answering `not_found` lost: on an undetected old disk it would deny a paid invoice. A tombstone lost, because a till could then grow the store without limit.

**Cost.** The old status does not return, so `pruned_invoice_is_confirmed_as_unpaid` is expected to fail.

**Test.** `pruned_invoice_is_not_reported_as_lost_history`.
