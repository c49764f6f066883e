# Open: a split sale is missing after a disk loss between its parts

**Found by:** a tester of the core, from a limit in the documents.

**Symptom:** One part is settled and dropped from its channel, and the payee then loses its store. It receives the other part, but
the invoice never shows `paid` and the takings lack the sale. Neither denies it: both say that history is lost.

**Cause:** A sale is shown once its countersigned parts add up, and the lost store had the only record of the first.

**Fix:** None. No rule at the payee alone is sound. Take a second run, in which the payee signs both receipts and loses its disk,
the payer aborts the first part, and the payee loses its disk again. In both runs the payee has an empty store, a channel without
a lock of the payment, its own receipt, and the second part. Any rule that shows `paid` in the first run does so in the second,
where a part was refunded. The promises exclude that.

**Rejected:** A sound fix needs a second copy of the record: the channel must keep a settled part until the payee allows its drop.
That changes the channel's state and the ledger's rules, and lets a payee occupy a relay's slots. It was not built. A signed note
to the payer for each countersigned part helps only if it arrives before the loss.

**Test:** `lab/conformance/tests/conformance/lost_part.rs`, which passes only while the bug exists.
