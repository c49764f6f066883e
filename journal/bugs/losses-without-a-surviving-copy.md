# Open: a saved payment is reversed when no copy of it arrives

**Found by** a review of the documented limits. Each case was run on real processes at 91689e5: a payer pays a vendor 10.00 through a kiosk, and all channels close.
In each, the payer ended with 90.00, the kiosk with 110.00 and the vendor with 0.00, instead of 90.00, 100.00 and 10.00.

Let *n* be the state of the vendor's channel before the payment. Only its two ends ever hold a later one.

| case | the execution that looks the same | to whom | what that one needs |
| --- | --- | --- | --- |
| Kiosk and vendor both return to stores at *n*. | Both reboot at *n*. | both ends, about this channel | They resume at *n*, with no ledger. |
| The vendor loses its store, and the kiosk closes at *n*. | The same, with no payment after *n*. | vendor and ledger | The ledger pays *n*. |
| The kiosk closes at *n*, and the vendor stays off the ledger for 36 days. | The vendor's device was destroyed at *n*. | the ledger | It pays *n* after a finite time, or the kiosk loses its deposit. |

A load run on real processes at dae7faa hit a fourth case. With every kiosk cut off, a payer and then its vendor lost their stores within 2.5 s of two saved vouchers, and 8.04 was lost.
Only those two had ever held the claims, so every surviving copy is that of an execution without them. The later answers were `unknown`, not `failed`.

**No fix exists.** Whoever decides has the same inputs in both executions, so it is wrong in one. A longer window moves the third case, and does not remove it.
The same holds for the answers: in the first case, a vendor that never says `expired` after such a reboot could never say it after an ordinary one.

**Rejected.**

- Rebuilding the state from the payer's receipt. It proves that the vendor was paid, but not on which channel or after which state, so it could be counted twice. On one hop, the payer is itself one of the two ends.
- A copy of each state at a third node. A payment between two devices with nobody else in range could then not be saved, and a loss of three disks remains.
- A penalty for closing with an old state. It takes the money of an honest node with an old disk, and in the last two cases nobody is there to show the newer state.

An honest kiosk with an old store starts the last two cases only if its user passes `--force --accept-risk`, or by L4.

**Expected to fail:** the four tests `known_issues::saved_payment_survives_…` in `lab/conformance`.
