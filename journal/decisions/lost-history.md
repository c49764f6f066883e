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

## One owner

Commit cdf1f41 still gave wrong final answers after one old disk: an outside check saw 52 in 45,000 payments. Five flags and three
inferences in the clients each knew a part, and every caller chose which to read. The checks missed it because their clients always
marked a repeat, and never read a status again while cut off.

`Completeness` now answers one question: is the store complete for this peer and direction, from this boot on? `failed`, `expired`,
`cancelled` and `not_found` hold an `UnpaidWitness`, which only it can create. The witness encodes to no bytes, so no record changed.

| question | rejected | chosen |
| --- | --- | --- |
| The period | Wall time, which is not trusted. One flag for good, which made a restored wallet doubt every later refund. | A boot index in the store. A loss taints only what predates the boot that found it. |
| A channel that closed before it resumed | Comparing the payout with the stored balance: two payments can cancel out, and it found one loss again at every boot. Calling it lost: an intact wallet with a dead kiosk would be lost for good. | The ledger keeps the versions that both ends submitted. This also replaces the rule for a lock that only the ledger delivered. |
| A backup that lacks a later channel | Asking the ledger at every boot, which an outage forbids. | A new channel causes a fence on an old one. A node with no open channel waits for the ledger. |
| `--force` and `--first` | They claimed that the id was new, so a paid id could read as failed. | They send an unmarked request, and override only the answer `unknown`. `--first` left the help. |
| A marked repeat with a complete history | Failing it without the payee. Seed 7,103,295 of the fault search then failed a saved payment, after both ends of a channel had lost their disks. | It always asks the payee. |

**Why two marks remain.** A cut-off node that has rebooted cannot tell a new id from one that a lost copy paid. It must answer `recovering` to
both, unless the client says `is_first`. Ids that the node draws could say the same, but cost a request, and the mark would have to stay for
existing clients. A failure while cut off leaves no trace at any other node, so after a disk loss an unmarked request pays that id; only
`is_repeat` can ask without paying.

**What remains.** A backup of the whole home still passes for current if the fence of a later channel never reached its peer, until the
ledger or the new channel's peer answers.

## A forgotten invoice

If both ends of a channel lose their disks, no source is left, and the payee denied a paid invoice. Two of an invoice id's eight bytes are
now a hash of the rest and the payee's key, so a store without the record recognizes the id and says that it cannot know.

One case is impossible to fix: the payee's old copy holds the invoice as open, and its peer's copy is as old. Both disks then equal those
after a plain reboot with no payment, so only a payee that never lets an invoice expire after a boot could answer differently. The checker
excuses just that case.

## Checks

Every model now asks a node with a lost disk for its payments and invoice after each step, repeats each request with and without the mark
while cut off, and requires after healing that no history is unverified, and none lost without cause. These models aim at the rules:

| model | finds the deliberate defect |
| --- | --- |
| `resent-id`, `resent-id-undecided`, `resent-voucher` | `TrustUnmarkedId` (the first) |
| `reused-id`, `reused-id-in-flight` | `DropEarlierReceipt` (the first) |
| `resent-id-after-close`, `ledger-delivered-lock`, `payment-on-a-later-channel` | `TrustClosedChannel` (the first) |
