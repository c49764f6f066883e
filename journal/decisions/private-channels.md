# Private channels with vendors

## The problem

Where no kiosk is in reach, only money that is earmarked for the vendor can pay. A reservation earmarks it on every hop. A direct channel earmarks it once, but a town then has ten times as many channels.
As ordinary channels, they would all enter the tables, get internet links, and resume after each boot.

## The two designs

Percent on time at the counter; and of remote payments. One simulator run each, with seed 1 and the same money.

| the second generator's | given channels | planned relay channels | and private channels |
| --- | --- | --- | --- |
| `sleeping` | 68.9; 29.2 | 95.7; 33.9 | 94.7; 33.3 |
| `prepared` | 72.1; 20.9 | 79.8; 20.8 | 88.0; 19.8 |
| `half-connected`, first 3 hours | not run | 64.5; 78.2 | 75.9; 78.2 |
| the same with 45% of the money, not 70% | | | 70.8; 77.2 |

They gain 8 to 11 points where the radio is cut, and lose 1 where it is not. The planner cannot see the radio, so **they are on by default where residents have money to spare**, and `--no-private-channels` keeps the other design.

With scarce money they gain nothing. A replay of `storm` with 315 nodes pays 82.8% of the purchases and 87.6% of the remote payments without them, 82.8 and 86.5 with 30% of the money in them, and 81.1 and 84.1 with 60%.
So `storm` and `tight` get none. That also spares their vendors the costs below.

Each choice by itself, in a replay without reservations, in percent of the purchases:

| | `half-connected` | `prepared` | `scattered-days`, 1,260 nodes, 5 days |
| --- | --- | --- | --- |
| as chosen | 65.6 | 83.8 | 80.7 |
| at most 45% of the money | 57.0 | 80.6 | 76.8 |
| at most 85% | 68.4 | 84.3 | 81.7 |
| vendors by popularity alone, not by shared customers | 60.3 | 83.8 | 79.6 |
| the fitted rate of trying new vendors, not twice that | 64.0 | 83.8 | 80.5 |
| popularities as in the past, not flattened | 65.2 | 83.9 | 80.7 |

85% would probably reach the target of 77% in `half-connected`, which 70% misses by 2.3 points. It was not taken: it halves the money that can pay anyone, and the funded remote payments fall by 3.3 points, against 2.2.

## Their costs, counted

- **Takings that cannot be spent.** Up to 70% of the residents' money can end in channels from which the vendor can pay only that customer. In the towns above, vendors spend little, which hides this. The `storm` replay shows it.
- **A lost disk.** The vendor then depends on the honesty of each customer, for all of that customer's purchases. No rule got weaker: the same holds for any channel peer.
- **Privacy.** The ledger learns each resident's likely vendors, and her total at each.
- **Thousands of channels.** `scattered-days` with 6,300 nodes gets 178,000. The planner stops at 3,200 for one payee, of a lifetime limit of 4,096, so the busiest vendor could not close and reopen them all.
- **The rules that wait for every peer.** This was the unexpected one. After any boot, the history is verified only when all peers have answered, so a vendor's refunds and batches needed `--force`.
  A node therefore polls its dormant peers when an old store, an unfinished invoice or a client waits for them, which suffices only if they are awake.
  S10i, below, ends that for refunds and batches.

## A private channel pays only its peer (S10i)

**Rule.** On a private channel, a node starts only payments and reservations for that channel's peer, and no hub channel. So the history of its payments to another node does not wait for that peer.

*Invariant:* every channel on which a lost store can have paid a payee has answered before that payee's history is complete.

The router already chose no other route. The engine now refuses one, so the history does not depend on the router. No released version has private channels, so no older store has broken the rule.

| option | verdict |
| --- | --- |
| Also narrow the received payments to that peer | The question that matters is whether *anybody* has paid an invoice, and any absent customer may have. That is a [limit](../../docs/promises.md#inside-the-guarantee). Not built. |
| Also narrow a loss that a private channel shows | The store is old as a whole, and other rules take a loss of all scopes as the sign of that. Not built. |

The models `private-channel` and `private-channel-peer` repeat a payment after an old or empty disk. The first fails with the defect `RouteOverPrivateChannel`. No dishonest party takes part, since the rule binds only the node's own locks.
A third model, in which the peer had forced the close, was stopped at 17 GB without a violation, and is not kept.

**A code review of the rule** found that the fence of a new channel (S10g) could fall on a private one. A disk image without the new channel then called its history for that payee `complete` while the private peer was away.
The fence now prefers a public channel. If none has resumed, only the private peer or the ledger exposes such an image, and S11 keeps a repeat from paying twice.

## How a channel is marked

The first version took a deposit of exactly one cent as the mark, which needed no new field. A review rejected it, since a released channel with that deposit would have silently left the routes.
A setting of the node would be lost with its disk. The flag is now bit 32 of the opening's generation on the wire, which no released opening has, so their signed bytes are unchanged.

The study had proposed to resume only between radio neighbors. A payment also resumes a channel over any live path, since a busy vendor has only six links.

## Checks

400 seeds of the fault search from 20000000000, in which half of the channels are private, had 95,858 faults and no violation. Two hours of a planned `storm` with 630 nodes and 5,453 private channels kept all five promises through the drain and the close.
