# A paid invoice expired after both ends of its reservation lost their disks

**Found by** the fault search: seed 101000431 at 4b9be34.

**Symptom.** An invoice was `paid` at 17.8 s and `expired` at 24.3 s. The checker reports `FinalInvoice`.

**Cause.** A voucher paid it at 17.6 s, and was not redeemed. The funder lost its disk at 19.1 s. At 22.0 s the vendor booted from a copy that held only the accept.
No copy of the claim was left, and the channel showed no payment. The funder, without a record, closed the reservation, which the vendor took as its answer (V13).

The two were also the ends of one channel, with no exchange between the losses. Both cases are [outside the guarantee](../../docs/promises.md#limits). The checker names neither, because it dates a voucher's payment by its
last answer, which precedes the losses, and applies its rule for an old invoice only to ordinary locks.

**What no fix can do.** Every node ends in the same state as after a lost commit, a wiped funder and a plain reboot of the vendor. So no rule can answer `paid`.

**Fix (V15h).** The vendor answers `unknown` in both executions. A funder marks its messages if it has no record of the reservation, or has found its store old in a later boot than the opening.
*Invariant:* no invoice expires on the word of a funder that knows that it may lack a voucher.

Only the unfinished invoices that wait for that funder change. Recording a loss of history instead would let one customer mark an intact vendor's whole history as lost, and its refunds would need `--force`.
Such an invoice stays in the stored index of unfinished ones, since only a store that has lost history is searched for unknown invoices at a boot.

**Cost.** One byte in each message of a funder. If an intact vendor crashes while a restored customer has a reservation there, its open invoices end as `unknown` instead of `expired`.
No rule can avoid that, since the two executions are equal at the vendor. So the models and the checker now accept `unknown` from a restarted vendor whose funder has lost its disk, and from no other intact one.

**Still open.** A funder on an undetected disk image sets no mark. Nor does its close request at the ledger, which is a signed type, or its silence until the claim expiry.

**Tests.** `unknown_invoices.rs` in `lab/conformance`, whose last test shows the case of the ledger and is expected to fail. The model `voucher-lost-at-both-ends` finds `TrustFunderWithoutRecord`.
