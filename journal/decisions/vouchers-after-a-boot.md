# Vouchers after a boot

**Problem.** A voucher is on two disks and on no channel until it is redeemed. On real processes, with everyone honest, a vendor with an old disk
showed a paid invoice as `expired`, called its history complete with a balance of 0, and refunded a saved payment after 44 days. With two old disks it
sold on a reservation that had closed. With its disk intact, every invoice of an earlier boot was `unknown` for good. The models passed because their
oracle excused these outcomes; those excuses are gone.

## Waiting for the last hop (V3)

Counter payments on time on days 3 and 4 of another generator's `scattered-days` town, seed 0, one run each, without the drain:

| the vendor sells after a boot | build A | build B |
| --- | --- | --- |
| at once ([since removed](../bugs/sale-before-the-resume.md)) | 59.4% | |
| after the resume, two round trips | | 55.5% |
| after the fence is countersigned, three | 55.8% | 55.6% |

The wait costs 3.5 points. Dropping its third round trip gains nothing measurable, so the fence stays. The vendor keeps a waiting request and answers it
with the countersignature, without a retransmission. If it has another resumed channel, the payer tries a route meanwhile. Trusting a funder that has
resumed was rejected: its first hop shows a closed reservation as open until the end has travelled back.

## Asking the other end (V13)

| subject | choice |
| --- | --- |
| freshness | The answer echoes the boot nonce in the query's envelope. Every message is a query until then, so a purchase verifies both ends for free. Ignoring the echo is a deliberate defect, which `replayed-answer` finds. |
| cost | A bare query is not replicated, since a vendor has many funders and each copy is carried hundreds of times. |
| the funder's side | Equal totals are not enough: a commit of its lost boot may still be on its way. So the beneficiary stores every accept, also without an invoice, and never pays one that the funder has aborted. That costs payments to an address one more commit. |
| an absent funder | It keeps the earlier boot's invoices `checking` until its lock ends. A replacement invoice (V15) finishes the sale meanwhile. |

A replacement's id cannot simply follow from the original's: an old disk would issue it twice. With a wholly random id, the independent check paid a sale
twice: a vendor that had lost a replacement replaced it again, and could not name the first invoice. So the ids of a sale share their first 4 bytes. At first any returned receipt showed
`paid`, which let a lying payer abort the rest of a split payment at a wiped payee. The terms now say whether they are of a part.

## The ledger as the third copy (V14)

Filing only claims left two holes. A vendor that showed `paid`, and whose receipt was lost with its disk, still lost the money. And a commit may be paid
weeks after the expiry, too late for the funder's next visit. So the funder files its commit too, and the beneficiary treats the ledger's answer as a delayed
close request. Both clocks may be a week slow, so a beneficiary whose funder has not answered waits 38 days, not 31.

A random execution then found a close that never ended: a wiped end withheld its consent until a resume, and refused that resume because the peer's
snapshot held a funding lock. The refused snapshot now counts as the resume.
