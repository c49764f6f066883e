# A hub channel is a channel with another backing (H1 to H7, H10)

## Problem

A reservation pays one vendor. At the peak of the preset `storm`, 16 of the 29 late points needed a relay that was out of reach ([measurement](../measurements/where-the-time-goes.md)).
A study proposed hub channels, and checked its rules on an abstract model. Nothing of it had run on the engine, where about half of the past bugs lay beside a second copy of some rule.

## Decision

`Channel` has a `Backing`: a ledger listing, or a routable reservation. The exchange, the resume, the fence, the queues, the relay and the payer are the same code for both.
A hub channel whose funding lock has ended gets a `Closed` status with an outcome that the final claim decides, so the payer's rules for a closed channel (L6, P9) apply as they are.
The rules are in [Hub channels](../../docs/internals/hub-channels.md).

| question | chosen | rejected |
| --- | --- | --- |
| Where is the voucher? | It is the funder's ordinary channel signature, over a digest that also covers the balance and the locks. | A second signature: 64 more bytes and one more verification per update, and a second thing to store and to resume. |
| Where are the channels kept? | In a second map, which only `get` and the set of busy channels see. | The map of ledger channels: about 40 loops over it would each need a filter, and would grow with a kiosk's funders. |
| What is a channel's id? | A private digest at each end. Messages use a shared name. | The shared name. A funder could find a ledger channel with the same 8 bytes in 2^32 steps, and so redirect the hub's resolutions. |
| Does it pay the hub itself? | No (H1b). A vendor that is a hub needs an ordinary reservation too. | The study allowed it. Every invoice of the hub would then wait for all its funders after a boot, and P10, P12 and L10 would need a second form. |
| Who resumes after a boot? | The funder at once, and the hub only for an unresolved lock or after a detected loss. | A lazy funder: its history of sent payments would stay unverified, and its first payment would wait. An eager hub: a message to each sleeping funder. |
| When does the hub redeem? | After the countersignature, or with proofs at the next upkeep. | At the settlement, which was built first. Every claim then showed each relay the lock's condition. |
| How does the funder close? | Only by its close flag. | The close request of V7 beside it, which the hub could not act on anyway. |

The study's H10 kept a released part in the sum of its set. M1b now aborts the set instead, so no proof of a released part exists, and that clause is gone.
`hub-dishonest-split` finds the loss if a released part is replaced.

## The hub with an old disk image

A lying funder can spend the capacity again until the hub notices. Waiting for the last hop after every boot would stop that, as V3 does, but the sleeping last hop is the reason for hub channels.
So H5b waits only once any channel has shown the loss, and it withdraws the forwards that were queued behind that resume. A forward needs its next hop's resume anyway.
The attack therefore needs a vendor's channel that is unchanged since the image, while no changed channel has answered. A cap on the amount before the last hop's answer was not built: it would refuse honest payments after each power cut.

## Costs

`channel_benchmark`, in the test profile on a loaded machine, one run. The hub's CPU time, and the messages that it sends and receives:

| event | 5 hub channels | 5,000 | messages |
| --- | --- | --- | --- |
| an ordinary payment through the same node | 0.59 ms | 0.62 ms | 8 |
| a payment through the hub, and its redeem | 1.03 ms | 1.09 ms | 10 |
| the first one after the hub's boot, with the resume and the released attempt | 1.2 ms | 1.5 ms | 17 |
| the hub's boot | 2.0 ms | 1.3 s | 12, none for a hub channel |

Redeeming after the countersignature by itself lowered a payment from 1,800 to 1,630 bytes on the wire, and from 6,324 to 5,812 stored.
Forwarding the recovered first lock would save no round trip, since it would have to wait for the hub channel's fence.

## What the models found

The 31 searches visit 3.5 million states in 6 CPU minutes, and find each of 10 defects.

The first version passed its 11 written sequences. The searches on the real engine then found four faults, and a review two more.

| fault | found by | fix |
| --- | --- | --- |
| The hub's claim reached the first hop before its settlement, so the funder had paid while it showed `committed`. | `hub-payment` | A proof in a claim saves the payment (H10b). |
| A funder repeated the funding lock of a deleted channel, and then showed the hub its own old signature. The intact hub recorded a loss of history, which made its invoices `unknown`. | `hub-dishonest-funder` | A closed reservation gets no new channel, and only an open one shows a loss. |
| A hub lost the close flag with its disk, and the funding lock stayed open until a reminder an hour later. | `hub-asks-for-close` | The funder answers the hub's request to close with its update. |
| The holdings omitted the relays' share of an undecided lock. | `hub-two-locks` | It counts as undecided. |
| An attempt could be committed after its first hop had ended, and a refusal then never failed it. | a review | The end fails the channel's attempts. |
| One device could open many hub channels, and give each lock the lowest rank. | a review | They share the rank of their last hop. |

Two wrong guesses:

- That the models could search every order. Most did not finish in 30 s with one fault, since a boot of the hub resumes three channels at once. Each now keeps the relay away, or delivers some messages at once; other models cover those orders.
- That the mesh reports a hub's return as it does a channel peer's. It tracks only ledger peers, so a new lock repeats the stalled list itself.

## Open

- A funder that never countersigns keeps 8 proofs per hub channel on a vendor's channel until its funding lock ends (H6). With about 24 hub channels it blocks that vendor for the other funders of its last hop.
- A hub that has lost its disk keeps the last proofs of a hub channel that ended before the loss, since it cannot tell that no claim needs them. Each takes one of the vendor channel's 256 slots.
