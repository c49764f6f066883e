# Split payments (M1 to M3)

## Problem

A wallet that held 85.00 in three channels could not pay 60.00, and a vendor could receive only what its largest
channel allowed. "Can send" showed one channel and ignored the fee, so paying exactly that amount failed.

## The protocol

| choice | alternative | why |
| --- | --- | --- |
| The terms name the whole amount, and the part's share is in the sealed payload. | A share in the terms. | Receipts keep their format, and any part's receipt is one for the payment. The payload is authenticated, so a relay cannot shrink a part. |
| The open parts never exceed the amount. | Surplus parts as hedges, with a subset sum at the commit. | Surplus needs spare funds, which a payer that has to split rarely has. The cost: a part at a silent relay is not replaced. |
| "Paid" needs countersigned settlements for the whole amount, seen by this store. | Trusting the payer's receipt for the parts that are gone. | With three parts and a lost disk, a dishonest payer could abort one and present another's receipt. The cost: a payee that loses its disk between two settlements gets the money but may never show it. |

Reading X72 against the code showed a hole. A payee that boots from a backup queues the release that the backup
holds. The resume then replaced the channel's copy but left the queue, so a part of a set that a newer disk had taken
would have been refunded. The queue is now cleared with the copy.

## Sizing the parts

Tables round a balance down by up to a fifth, and the parts must add up to the cent.

| option | verdict |
| --- | --- |
| Halve the amount after each failure. | Never reaches a whole balance, and every try is a lock. Not built. |
| Exact balances in the invoice. | Covers neither addresses nor relays. Not built. |
| A release that names the available amount. | Costs a lock per hop to learn from. Not built. |
| Probes that collect each relay's balance and fees. | Chosen. One round trip, no lock, and the same code gives quotes. |

Two things failed on real processes first. `pay --all` left 3.31 behind, because queries kept returning the routes
that were already full; they now exclude the full hops. And a large purchase that took over 3 s made the wallet reserve
money at the payee, which took the funds that the purchase needed.
