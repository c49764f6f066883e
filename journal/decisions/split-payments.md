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

Reading the case of `release_on_a_backup_does_not_refund_a_part_of_a_paid_set` against the code showed a hole. A payee that boots from a backup queues the release that the backup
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

## Gain

`port-halder`, seed 1, the first 30 minutes, one run each at `846c88c`, with and without the start of a split:

| on time | without | with |
| --- | --- | --- |
| counter payments | 91.05% | 91.40% |
| remote payments | 83.87% | 87.13% |
| all, of the ceiling | 98.65% | 100.01% |

The ceiling's liquidity replay gives each payment one route, so a run that splits can exceed it.

`ten-days` with 126 nodes gains nothing: 108.4% of the ceiling on time with splits, and 108.7% without (counter 119.4% against
120.1%, remote 88.4% against 88.1%). Reservations put both above 100%. 630 nodes were too slow to simulate.

## Checks

Ten models cover the rules, and seven cases are tests in `split.rs`. The largest searches so far had no violation:

| model | faults | states |
| --- | --- | --- |
| `split-dishonest-payer` | 2 | 4,265,225 |
| `split` | 1 | 1,211,145 |
| `split-close` | 1 | 540,151 |
| `split-old-release` | 2 | 250,718 |

`split-payee-disk` with two disk losses did not finish in 150 s. The first dishonest-payer model failed because its payer was
also the wiped payee's channel peer, which is outside the guarantee.

The fault search rarely needs a split: 56 were committed in 600 seeds, which all passed. A throwaway build therefore cut every
payment into three parts. Its first 500 seeds failed 16 times, and the two that were traced were the checker's: a crash had cost
the record of the commit, or of the settlements at both ends. With the checker corrected, 1,000 seeds committed 7,177 sets and lost
no money. One of them was late, by a resume that took 9 s on a direct link.

A later search found the price of taking all parts or none. A rebooted payee needs its fence on the last channel of *every*
part, so a slow or dishonest last hop holds up the other parts too. Releasing those is not safe, because an earlier boot may have
given a receipt away. The lock bound now says so.
