# A payment stayed committed although its lock had ended on a closed channel

**Found by** a tester of closes under faults, on real processes.

**Symptom.** A payee refilled its channel, released a committed lock there, closed that channel too, and returned to a home from before the refill. Everybody was in contact and its peer reached the ledger,
but the refunded payment stayed `committed` until the payee's own ledger visit. The same held for a voucher.

**Cause.** A payee refuses a commit only when it sees every lock of the last hop. The peer's summary named a later channel, but a peer sends the certificate of a closed channel only while a lock is pending there.

**Fix.** The summary states from which generation on every channel is paid out with no pending lock. A payee that lacks only those refuses. The payer still fails only once its first hop is gone (P9, V10),
so a false summary cannot fail a paid payment. Returned receipts of parts still need every channel, since a refund there must be seen (M4).

**Rejected.** Sending the certificate of every closed channel: the node would list each as open, and its invoices would wait for it, until one end reached the ledger.

**Cost.** One byte per summary.

**Tests.** The two `old_home_refuses_…` tests in `hidden_channels.rs` of `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
