# An invoice waited for a channel that had closed before the restore

**Found by** a tester of [an earlier fix](reservation-on-a-closed-last-hop.md), which caused it.

**Symptom.** A wallet refilled a channel that held a reservation, and was restored from its phrase during an outage. After a reboot, each unpaid invoice stayed `checking`.

**Cause.** The peer sends the certificate of the closed channel too. That channel never resumes, so it stayed an unverified source until the ledger's outcome arrived.

**Fix.** The store records the boot in which it knew of the successor or the close of a channel that it has never resumed. The invoices from that boot on do not wait for the channel.
The node refuses their locks and offers on it, since a peer with an old disk could still resume it. Earlier invoices and all other questions wait as before.

**Rejected.** Leaving out every superseded channel: it may have paid the invoice before its close. Trusting the peer's close notice without that refusal: it does not bind a peer with an old disk.

**Cost.** One small record for each such channel. If the ledger voids the successor, or a peer resumes the channel after its notice, the refusal lasts until the next restart.

**Tests.** `invoice_does_not_wait_for_a_channel_that_was_replaced_before_the_restore` and `invoice_of_a_restored_node_is_final_beside_a_closed_channel_without_a_successor` in `tests/wallet`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
