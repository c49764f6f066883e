# A node that has lost history says so (S10, P13)

## Problem

Three wrong answers had one cause: a node drew conclusions from a store that might be old, or drew none from one
that was current.

- A restarted vendor showed an invoice as expired, and then it was paid.
- Payer and payee, both restored, agreed that a paid payment "was not paid".
- A rebooted payer with no lock waited for the payee without end, and 4,096 such payments blocked the wallet.

## What can tell

A node cannot tell an old disk from a current one, but no payment is made without its signature on a channel, and
the peer keeps that signature. If every channel resumes without showing a newer one, the store is current.

| option for an invoice of an earlier boot | why not |
| --- | --- |
| Expired at once, unless the store holds a lock for it. | A restored vendor calls a paid invoice expired. |
| Expired a minute after the boot. | The same, whenever the link is down for longer. |
| Checking until all channels have resumed. | Chosen. A vendor with a peer that stays away sees `checking` for long, which is true. |

## Holes found while writing it

- A loss shows only in one resume. After another reboot all channels agree again, so the loss is stored in the same
  commit as the adopted state, together with every invoice and payment that it puts in doubt.
- A backup of a pending payment cannot know of a channel that opened later. A payment therefore uses only the
  channels that existed at its start.
- A closed channel never resumes. The store records that it has ended; one that ends unverified leaves that boot in
  doubt, and a payout that the stored state cannot explain counts as a loss.
- That last test was too eager, in 1 of about 24,000 seeds of the fault search. A payee that got a lock only from the
  ledger's outcome was paid more than its stored state explains, and answered `unknown` from then on. Such a lock now
  counts as explained if the store holds its payment's receipt, which a store from before the lock does not.
- A payment with a lock at the boot still needs the payee: a newer disk may have committed it without any signature.
- Refusing every payment between two nodes that have lost history would be safe and useless. Only a request whose
  client cannot tell that the id is new is answered with `unknown`.
- A wiped payer that reused a paid id with another amount dropped the payee's receipt as a mismatch, and answered
  "nothing was paid". The receipt's terms now replace the order, and the request gets the conflict that a payer with
  its history gives. A committed payer still drops it, or a payee could settle one amount and attest another. The
  payee's releases no longer count as its answer either: they can outrun the receipt.

The first version let a payer wait until it or the payee was verified. The fault search then failed on 3 of its seeds: a
channel peer never came back, and a payment between two honest nodes stayed `recovering` for good. The wait is now a
minute. After it the refusal counts unless both ends know of a loss, which is wrong only outside the guarantee.

## Checks

The models `invoice-expiry`, `invoice-cancel` and `unlocked-payment`. Every model now also fails if an invoice is shown
as both unpaid and paid, or is undecided after healing.
