# An invoice stays `checking` without one channel peer (V15)

**Found by** a tester of the core, on real processes. **Open: every rule that ends this wait refuses other sales.**

**Symptom.** A vendor restarts, and cancels an invoice of the previous boot. One of its channel peers has been away since before that boot. The invoice is still `checking` after 36 days.
A replacement invoice is payable at once, and a close of that channel ends the wait.

## Why

Let the vendor have peers A and B, and let D be its disk just after it has created the invoice.

1. A stays away. The vendor reboots on D, and meets B and the ledger.
2. B and the ledger are away. A arrives, a customer pays the invoice through it, and both leave. The vendor boots from D, and meets B and the ledger.

After the boot, the vendor, B and the ledger are in the same state in both. An answer of `expired` or `cancelled` in the first is also given in the second, where it is wrong.
`unknown` would be final, although A can still decide it. So the vendor must wait, unless the second execution cannot happen.

In general, every set of peers that suffices to take a payment must overlap every set that suffices to deny it. If any one peer suffices for a sale, a denial needs all.

## The other choice

An invoice could take payments only over the channels that had resumed at its creation. That ends this wait only for a peer that left before the boot. In return, a vendor that has rebooted would refuse
a sale through any kiosk or customer that it first hears after creating the invoice, with a live route and no fault but the reboot. A wait for a final status costs no sale, so it stays.

For a channel that the vendor did not *know* at the creation, the same argument holds with A as its peer. D does not name A, so a vendor that took that payment could deny no invoice after any reboot
until it reached the ledger. There the refusal is the lesser cost ([details](rolled-back-disk-image.md)).

**Tests.** `invoice_waits_since_the_absent_peer_may_have_paid_a_lost_copy` in `lab/conformance` runs both executions and compares the nodes' states. `known_issues/invoices.rs` in `tests/wallet` shows the wait.
