# An invoice stayed `checking` without one channel peer (V15)

**Found by** a tester of the core, on real processes. **Fixed for an orderly stop. Open after a crash.** The proof below covers only a peer that never visits the ledger.
If that peer visits every six days, the invoice still stays `checking`, and a close of that channel ends the wait.

**Symptom.** A vendor restarts, and cancels an invoice of the previous boot. One of its channel peers has been away since before that boot. The invoice is still `checking` after 36 days.

**Cause.** A stop wrote nothing. So the next boot could not tell the store from an image that precedes a payment of the invoice.

**Fix.** A stop ends the lifetime of every open invoice, and waits for that commit. No later boot takes a lock for them anyway (P6). Each that no payment holds is stored as `expired`
by the only boot that could have taken one. An earlier image lacks that record, and still waits.

**Cost.** One commit at a stop with open invoices. No sale is lost.

**Test.** `unpaid_invoice_is_final_after_a_stop_without_any_peer` in `tests/wallet`.

## Proof for a crash, if the peer never visits the ledger

Assume a protocol that keeps these promises, although a node may boot from an earlier image of its disk.

- **Availability.** A payment of an open invoice is refused only for lack of a route or of liquidity. It needs neither the ledger nor a node off its path.
- **Durability.** A payment with a receipt is never reversed, however long a hop stays away.
- **Finality.** An invoice with such a payment is never `expired` or `cancelled`.

The vendor has funded channels with A and B. It boots, meets only B, and creates the invoice. Let D be its disk at that time. B and the ledger then go out of reach, for longer than a payment takes.

1. A stays away. The vendor crashes, and boots from D.
2. A arrives, and pays the invoice. By availability it gets a receipt. A leaves. The vendor crashes at the same time as in 1, and boots from D.

In both, the vendor then meets B and the ledger as often as it likes, and A meets nobody. Only A and the lost disk saw the payment. So the vendor has the same disk, clocks and
messages in both, and gives the same answers. If it ever answers `expired` or `cancelled` in 1, it does so in 2, where that breaks finality or durability. So it never does before A returns.

`checking` is the true answer, and a replacement is payable at once. Each way to end the wait gives up one of the promises.

- Binding the invoice to the peers heard before its creation refuses the payment in 2. A vendor could then lose a sale over a live channel, with no fault but a reboot.
  Recording A's return at B or at the ledger first refuses it too, since both are out of reach.
- Forcing the channel closed pays out the state in D after 30 days, which reverses the payment in 2. Only the user may take that risk, with `channel close --force`.

For a channel that the vendor did not *know* at the creation, D does not name A. A vendor that took that payment could deny no invoice after any crash
until it reached the ledger. There the refusal is the lesser cost ([details](rolled-back-disk-image.md)).

**Tests.** `invoice_waits_since_the_absent_peer_may_have_paid_a_lost_copy` in `lab/conformance` runs both executions and compares the nodes' states. `known_issues/invoices.rs` in `tests/wallet` shows the wait.
