# An invoice stays `checking` without one channel peer (V15)

**Found by** a tester of the core, on real processes. **Open.**

**Symptom.** A vendor restarts, and cancels an invoice of the previous boot. One of its channel peers has been away since before that boot. The invoice is still `checking` after 36 days.

**Cause.** Every boot may be from an old store, and a lost copy may have been paid through any channel. That the peer was absent while this store ran says nothing about that copy.

**Not built.** An invoice could name the channels that had resumed at its creation, and take no lock from any other. Only those peers would then have to answer. But an invoice created just after a boot
could not be paid through a kiosk that answers a second later, and a peer that leaves after the creation would still block it. No fix was attempted. A replacement invoice is payable at once.

**Test.** `known_issues/invoices.rs` in `tests/wallet`.
