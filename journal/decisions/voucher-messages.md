# The messages of a virtual channel

## Problem

The rules V2 to V7 name nine kinds of message, and each carries its sender's highest claim, about 205 bytes. A payment
takes four flights and four commits, and should finish in 0.1 s on a 250 kbit/s link with 10 ms of latency. By
calculation, four flights with a claim each need about 1,500 bytes: 48 ms of airtime, 40 ms of latency and 20 ms of
commits, which is already over. Where messages are carried, each one also costs some hundred copies.

## Decisions

| subject | options | choice, and why |
| --- | --- | --- |
| kinds of message | one per step, as for ordinary locks; one per direction that states the sender's whole position | One per direction. A newer message then replaces every older one in the carriers' stores, and one timer per virtual channel repeats whatever is due. |
| the highest claim | always whole; only its total unless the receiver may lack it | The total. A receiver that sees a higher total than its own decides nothing and shows its own, which draws the claim. So V4 holds, and only a disk loss costs a round trip more. Repeats and close requests carry the whole claim. |
| accept and refusal | signed, as in P4 and P6; authenticated by the envelope | Authenticated. Nobody but the funder ever reads them, and V10 makes the first hop, not the refusal, decide. |
| a beneficiary with no record, before the resume | silence (V3); a status that decides nothing | The status. With silence the funder's other payments wait behind the voucher until their deadline, although a route may exist. |
| a commit whose invoice another payment holds | refuse (V5); wait | Wait. A wiped beneficiary can recover a lock that it had released while it showed the voucher as paid, and a refusal would reverse that. |
| an accepted voucher's hold on its invoice | in memory; stored | Stored, at the cost of one commit. Otherwise the invoice would show `expired` after a reboot, and then be paid. The hold ends with any higher claim, since the voucher's total can then never be exact. |
| an offer that is rejected while an abandoned voucher holds its invoice | fail the payment; abort the hold and offer again | The second. With the first, a payer that timed out and paid the same invoice again got `invoice_taken` from its own voucher, in 4 of 4 tries on real processes. The rejection lists the holds, so the answer that aborts them carries the offer too. |
| repeating the highest claim (V6) | on the retransmission timer; after the first hop has lagged for an hour, then at doubling intervals | The second. In a scattered town the first hop normally lags for tens of minutes, and a wiped beneficiary asks by itself, with its funding accept. |
| an ordinary search beside the voucher | at once; only when the voucher is rejected | Only then. Both need the same exchanges between payer and payee, so a route adds locks and no chance. |

## What vouchers take away

A node verifies that its store is the newest by its channel peers, who hold its newest signature (S10). A voucher
leaves no such trace until it is redeemed. The first design showed an invoice of an earlier boot as `expired`, which is wrong for
a vendor that restores a backup from between the invoice and its voucher. The second showed `unknown` for good. Now
[each end asks the other](vouchers-after-a-boot.md).
