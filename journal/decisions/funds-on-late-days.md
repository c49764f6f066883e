# Funds on late days

On its channels as given, `storm` at 315 nodes falls from 83% on day 1 to 53% on day 10. The only bound was a replay on shortest paths, with 56% on day 10.
The guess was that splits, longer routes and circular rebalancing would lift that bound. They do not.

## The limit

`lab/scripts/replay_funds.py TOWN` replays the payments by maximum flow: the radio is perfect, every node relays, and a payment splits without limit.
Whether a payment fits then depends only on what each node has paid and received, and not on any route. It is no optimum over all policies, since refusing large payments pays more small ones.

| counter payments funded, % | day 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `storm --seed 301`, 6,300 nodes | 99.4 | 96.4 | 90.6 | 85.6 | 80.4 | 75.1 | 72.3 | 68.3 | 68.0 | 67.8 |
| the same with 315 nodes | 99.5 | 94.3 | 86.1 | 74.9 | 67.9 | 70.3 | 60.3 | 63.0 | 60.8 | 55.6 |
| that, with `--loss-percent 15` | 84.1 | 79.2 | 77.5 | 67.4 | 60.1 | 59.0 | 51.1 | 52.4 | 56.0 | 47.5 |
| that town in the simulator, on time (57d1a49e, seed 1) | 83.1 | 76.1 | 75.9 | 68.5 | 62.4 | 61.1 | 53.5 | 52.4 | 51.3 | 53.3 |
| the second generator's `tight` | 97.3 | 63.8 | 90.0 | 74.3 | 74.4 | 66.9 | | | | |
| that town in the simulator, on time | 77.5 | 58.6 | 77.4 | 67.1 | 64.5 | 62.0 | | | | |

**The simulator is already at the replay whose radio loses 15%.** From day 4 on, the residents spend what wages bring them, so a payment that the radio loses leaves its money to a later one.

**The cut that binds is on the residents' side.** Of the 32 points that the full town lacks on day 10:

| points | cut |
| --- | --- |
| 11.0 | The payer owns less than the amount. |
| 16.8 | The payer owns it, but in channels with phones, and the kiosk channels of those few phones are empty. |
| 3.1 | The payee's channels are full. |
| 1.3 | Any other cut, such as the channels between kiosks. |

Channels between residents hold 44% of their money, 426,000 of 976,000. Payments move it between the two ends, and never change that sum.
So at most 76% of the affordable payments are funded on day 10, and the target of 90% is out of reach on these channels. In `tight`, full vendors bind too: 31 points on day 2.

At noon of days 1 to 5 in the small town, reservations held 33, 28, 26, 24 and 20% of the residents' side of their kiosk channels, and 13 falling to 5% of the vendors' room.

## What was tried on the given channels

A throwaway replay with 6 hops and 12 parts tried each idea first. In it, a counter payment of a payer with a kiosk channel passes only phones that are awake. Figures are points on day 10.

| idea | 315 nodes | 6,300 nodes |
| --- | --- | --- |
| residents rebalance in circles toward their kiosk channel, over phones that are awake | -1 | -1 |
| the same, as if every phone were awake | -2 | 0 |
| vendors spend over their fullest channel | 0 | |
| one path instead of 12 parts | 0 | |
| wages wait a day for room | 0 | 0 |
| remote payments spare scarce kiosk channels | +3 | 0 |
| a phone relays only if two or three times the amount stays in its kiosk channel | +5 | +3 |
| 30% of the wages are lost at random | -14 | -10 |

The simulator then ran the likely ones, each alone, from a checkpoint of the small town after day 5. A day has 1,050 counter payments, and every device reboots at the checkpoint.

| counter payments on time | day 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- |
| unchanged, and without that reboot | 642 | 562 | 550 | 539 |
| a phone keeps twice the relayed amount | 631 | 560 | 552 | |
| that, and 20.00 more against remote payments | 634 | 572 | 561 | 548 |
| no reservation of another may leave a channel toward a kiosk under 15.00 | 633 | 554 | | |
| a wallet whose kiosk channel is under 3 typical amounts reserves like one without it | 633 | 540 | | |
| the same under 6 typical amounts | 636 | 545 | | |
| deferred payments pay 2 s for a hop that they empty | 631 | 562 | 550 | 536 |
| deferred payments retry a full hop after minutes instead of seconds | 628 | 561 | 534 | 542 |

The last two together, with splits to sleeping payees on the table's estimates, then ran from day 1: 873, 796, 786, 704, 641, 655 and 559 on time, against 873, 799, 797, 719, 655, 642 and 562.
[That patch](funds-on-late-days.patch) applies to 57d1a49e, and the variable `SPLIT` turns its splits on.

None was kept. The reserve against remote payments gains under 1 point, and costs those payments 6 to 14.
The replay's gain for the reserve was a wrong lead: it comes from refusing large payments, and a payer without a kiosk channel already pays only what fits its small hub channels.

What is left on the given channels is the wages. The simulator delivers 56% of their value. Most of the rest exceeds what the payee can receive, and that payee is rarely short of money.
About 8% of the deliverable value ends as `interrupted`, because the vendor reboots before the sleeping payee accepts. By the last row of the replay, that costs 3 to 4 points on day 10.
Continuing a payment after a boot needs a deadline that survives it, which promise 4 rules out today.

## With an uplink

| day 10 of the full town, 6 hops | funded, % |
| --- | --- |
| as given | 68 |
| kiosks have unlimited funds toward vendors, kiosks and residents | 69 |
| each resident's money is in one kiosk channel from the start | 73 |
| both | 79, which is 99% of the affordable |

So the kiosks' refills alone gain little in `storm`, and the residents' money must move. `refills.pool_funds` [does that](../../docs/internals/refill-policy.md#pooling-a-phones-money) with the existing closes, refills and proposals.

Each town below has an uplink for ten minutes a day, and kiosks that refill. Each row is one run with seed 1. The runs with fewer days were cut off by a time limit.

| counter payments on time, % | `pool_funds` | day 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `storm --seed 301`, 315 nodes | off | 82.7 | 76.2 | 75.0 | 69.2 | 62.6 | 63.9 | 54.5 | 58.6 | 55.0 | 56.2 |
| | first version | 83.2 | 76.0 | 76.5 | 76.0 | 75.9 | 75.8 | 71.0 | 73.5 | 72.9 | 74.2 |
| | second version | 82.9 | 76.9 | 76.4 | 76.3 | 75.2 | 75.0 | 68.9 | 72.0 | 71.7 | 74.3 |
| the same, at 20cd998b | off | 83.1 | 76.5 | 75.0 | 69.9 | 64.0 | 65.5 | | | | |
| | on | 83.2 | 76.4 | 77.0 | 75.0 | 75.5 | 75.3 | 69.3 | | | |
| `storm --seed 302`, 315 nodes, at 20cd998b | off | 82.1 | 81.7 | 77.1 | 73.0 | 67.4 | 60.1 | 59.8 | | | |
| | on | 82.0 | 80.9 | 77.7 | 75.0 | 74.1 | 74.6 | 72.0 | | | |
| `storm --seed 7`, 105 nodes | off | 75.1 | 74.5 | 71.6 | 68.7 | 67.8 | 60.0 | 62.3 | 58.0 | 55.1 | 50.7 |
| | second version | 75.4 | 71.6 | 74.2 | 69.0 | 71.6 | 66.1 | 64.6 | 71.9 | 64.4 | 65.2 |
| `tight`, at 20cd998b | off | 78.9 | 65.6 | 78.1 | | | | | | | |
| | on | 79.0 | 68.7 | 83.2 | 81.2 | | | | | | |

In the first town, day 10 has 89% of the affordable payments against 61%, partly because more residents have spent all that they own. Its remote payments move by -2 to +3 points on a day.
The second version looks for a gateway every 10 minutes instead of backing off to once a day, and closes the automatic reservations of a channel that it closes. That was expected to save a day, and gained nothing measurable.
20cd998b also closes those reservations when the peer closes the channel.

**The first version broke the checker's rules 122 times,** all on locks and versions: the simulator did not tell the checker of the closes, and had no ledger during the drain. No balance fell short.
With both corrected, two towns of 105 nodes kept all promises over four days. No run of ten days has been checked since; the last had 15 such findings.

**A phone cannot open its kiosk channel first,** since its account is empty. It closes one channel for the deposit, and lives on the other meanwhile.

## What stands in the way

- **Each step takes a window.** A phone is rarely awake during one, so its request waits at the gateway, and a close needs the requests of both ends. In the town of 105 nodes, 1 to 4 phones a day got their kiosk channel, and 23 in ten days.
- **A new channel has no room for wages** until its owner has spent from it, because the kiosk deposits nothing.
- **The switch is off,** and only in `config.toml`. A close also takes the channel from a peer that has not chosen it. An independent test later found that [a false kiosk could attract the money](../bugs/deposits-with-strangers.md).
  With `--set refills.pool_funds=true`, 64 seeds of the fault search from 10,000,000,000 passed at 7b0c8685, with 14,708 faults.
