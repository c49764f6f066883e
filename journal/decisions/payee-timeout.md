# The payee times out, and nobody else (P11, P12)

## Problem

No clock refunded a lock, so a payer whose battery died between lock and secret froze every hop. The vendor could
receive nothing, its invoice stayed taken, and on day 60 the kiosks closed their channel.

## Options

| option | result |
| --- | --- |
| Relays refund at the deadline. | Loses money: the model check finds it as `RefundOnClock`. |
| The payee times out every lock. | After a disk loss it may release a lock whose receipt it has given away (`recovered_lock_never_times_out`). |
| The payee times out only locks that arrived in this boot. | Chosen. It knows that it signed no receipt for those. |

The cost is that `committed` is no longer unconditional, and that a payee's reboot within the grace period brings the
old freeze back. The grace period is in the sealed payload and not in the terms hash, so receipts keep their format.

A timed-out lock holds its invoice until the release is countersigned. Otherwise a second wallet pays, the payee loses
its disk, and the first secret arrives (`timed_out_lock_holds_its_invoice_until_the_release_is_countersigned`). An aborted lock needs no such hold, since its payer never commits.

## Receipts for recovered locks

Another copy of the disk may hold a signed release of a recovered lock. The payee therefore waits for its fence before
it signs the receipt, and keeps the secret meanwhile, so the wait is one round trip on the last channel and no
retransmission. A frozen channel gets no fence and is exempt.

## The proof that was filed too early

A payee filed its proof at any ledger visit before the countersignature. If it then lost its disk and the payer
aborted, the lock was refunded while the ledger handed out the receipt. Never filing would lose the money when the
last hop stays silent. The payee now files once the channel is closing, or once the lock is 30 days old and the next
visit may be the last in time. What remains of the case is a stated limit.

## Checks

The models `payee-timeout` and `invoice-after-timeout`, and four cases in the conformance tests' `timeout.rs`. Two older cases delayed a secret for weeks and
expected it to be paid; their payee now reboots first, which keeps the lock.
