# A restored vendor's first invoice was refused

**Found by:** a tester of the wallet's fixes.

**Symptom:** A vendor without its store and channel list issued an invoice before its peer was in range. After the resume, its payment failed as `refused`.

**Cause:** An invoice uses only the channels known at its creation, since [a disk image](rolled-back-disk-image.md) without a later one
would deny the payment. Here none was known, and no older peer could hear of the relearned one.

**Fix:** An invoice that is created with a restored list and no channel uses every channel that the node learns up to and including the
first ledger visit. It is stored as dating from no known boot. An image that lacks one of those channels still has a restored list, so it shows
the invoice as `checking` or `unknown`, never as `expired`.

**Rejected:** The same for every invoice of a restored wallet. Without the ledger, each plain reboot would then leave its unpaid invoices undecided.

**Test:** `first_invoice_after_a_restore_is_paid_over_a_relearned_channel_and_never_denied` in `tests/wallet/disk_images.rs`.

**Cost:** If the node restarts while such an invoice is open, it may end as `unknown` although it was not paid.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
