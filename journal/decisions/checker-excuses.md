# What the checker may excuse

## The problem

An outside check edited a history so that one payment was both `saved` and `failed` at 1.7 s. The checker exited with 0,
because two relays on that route lost their disks at 1,100 s: a lost channel excused every finding of every payment that had
ever crossed it. The fault search also waived convergence for such seeds, 213 of 10,000. Three more gaps were of the same
kind, a check that could not fail or that failed for the wrong reason.

## Excuses

| Option | Result |
| --- | --- |
| Excuse whatever the fault touches, at any time | The old rule. It hides the edit above. |
| Excuse only findings dated after the fault | Not built. A finding about a lock is dated by its signing, and a lock that was open at the fault is exactly what the fault can break. |
| Excuse a lock that outlasted the fault, and a loss up to the channel's total | Kept. A lock that the older state reopens counts as outlasting it. |

A status is kept by the payer's or the payee's disk, so no lost channel excuses `saved` and `failed` together.

Of the 1,250 seeds from 2,000,000 to 2,009,999 that may exceed the guarantee, 214 had an excused finding under the new rule, and
none a violation. With convergence required, one failed. In seed 2,002,471 both ends lost their disks and then held two different
countersigned copies of version 1. C3 settled that only if one end had signed twice, so each kept its own for good. It now has a
tie-break.

## Excuses that were wider than their cause

| excuse | it now also requires |
| --- | --- |
| a lost claim, by the funder's disk loss or absence | that this happened before the reservation ended |
| an invoice that stays `checking`, by an absent funder | a boot of the payee after the invoice, and a funding lock from before that boot |
| a paid invoice that expires, by both ends of a channel losing their disks | that this channel was the payment's last hop, and was lost after the request |
| an open funding lock without a known route, by any absent node | that the node has a channel with one that holds the lock |
| an open part, by an absent node of another | that neither end holds a receipt ([why](incomplete-sets.md)) |

The `checking` invoice cannot be avoided. Let a vendor be backed up with an open invoice, be paid by a voucher with nobody else in reach, and be restored
while the funder stays away. Every other node and the ledger are then as after a plain reboot, and `expired` would break promise 2. Only a third party in each
voucher could tell the two apart, and a reservation exists to do without one. The wait ends with the lock (V14), and a replacement (V15) finishes the sale.

The narrower excuse found a wait that could be avoided (seed 9212584 on 506a81d, 1 of 7,000). A vendor rebooted so often that no boot heard from all its channel
peers. A reservation arrived several boots after the invoice, and its funder left for good. Only the boot that creates an invoice accepts a voucher for it, so the
vendor now stores the boot in which a funding lock was added, and older invoices do not wait for that funder. A lock that first shows in a resume is dated to the channel's previous resume (seed 11024489 on 47ffc56).

## A relay that sits on a lock

A lock was due only after an exchange, and in a quiet channel whose ends rarely meet, a relay that did nothing produced none.
Counting a live mesh path as an exchange had already been [rejected](lock-bound-check.md). But signing needs no contact: a
receiver that is ready, runs and has no list pending must sign within 10 s. The real nodes met that in all 1,250 seeds at the first try.
Four of the checker's own test histories did not: they had a relay idle for minutes as their *passing* case.

## The time of an exchange

It followed the link's rate and loss, but assumed an idle link. On 30 random bursts of 200 or 1,000 payments over links of 5 to
20 kbit/s, each with a reboot, the old commit reported violations in 24. Each lock at either node now adds the link's time for
1,000 bytes, and none of the 30 does. Counting the whole town's locks was rejected: 5,000 in flight would add 170 s on the default link.

## Dishonest nodes

No runner had ever marked a node dishonest. Two kinds now run, and neither needs code in the node. One restores an old disk, stops
answering and closes first with that state; it also works in a release build. The other has one of the deliberate defects.
They found no loss, and one false alarm: with one honest witness, a crash between a commit and its log line leaves a lock's outcome
unknown, and it was inferred from a final balance that means nothing there.

## Suspend

A pause excused any commit that was logged when it ended, since the decision may have been waiting for its fsync. That would have
hidden the very bug that `suspend` is for. The commit now needs an accept from before the pause, and a test runs the search with a clock
that stands still and expects promise 4 to break.
