# One balance, and one verdict

## Problem

The wallet's main figure was the sum of its channel balances. An automatic reservation made it fall by 21.36 after a purchase of 1.00,
and a failed payment's lock lowered it after "Nothing is paid". "Can send" counted a kiosk that was off. The quote, the dry run and the page
each had their own test of funds, and passed payments that then failed.

## What is owned

The figure is the sum of every state that money can be in, the ledger account included. Three cases were counted wrongly by the plain sum:
a saved payment whose first lock is still open, a relay's incoming lock that it has already paid onward, and a funding lock that is queued but
not signed. With those corrected, polling payer, relay and payee through six payments, three openings and a close showed no value but the expected ones.

## Who is in reach

| option | result on real processes |
| --- | --- |
| the channel's phase | `open` for as long as the node runs |
| the mesh's path estimate | right for a direct link, after its 4 s timeout. Two links away, a kiosk that was off counted for 24 s, and one that was back was still missing after 9 s. Quotes to a vendor that was off succeeded |
| echo requests while a client looks (chosen) | the loss showed after 12 s and the return after 3 s; those quotes fail like their payments |

Echoes cost at most four small messages for each of 12 peers in 15 s, and none while no client reads the funds. The reply also names the last hops
that a restarted vendor waits for (V3); without that, his customer got a firm quote and then a bare timeout. The first version kept an answer for 15 s
after the direct link that had carried it was gone, which was worse than the estimate; a change of the link now discards it.

A payment is not refused for lack of reach, since walkers may carry it before its deadline. It fails with the same explanation as its quote.

## Refunds

A flag in the terms would have changed signed formats, and missed the refunds of earlier releases. A refund's id is already a hash of its sale and of
the number of failed attempts, so both ends recompute it, for up to 31 failures, and only for payments that an opposite one of equal amount follows.

## Crossing proposals

Each node accepted the other's proposal by itself, and the ledger dropped the second. A node now answers with both deposits if neither proposal
asks for more than the other offers. It never signs a deposit other than the one that its owner proposed, and the ledger's rules are unchanged.
