# Hubs first, and a relay's kiosk balance

## Problem

With [one plan by expected use](plan-by-expected-use.md), `storm` had 82% of its first day's counter payments on time, and most late ones had no live path of channels and no reservation in reach.

A build that logged the wallet's channels and reservations at each purchase gave a loss budget. It compares them with the scenario's true radio components, 1.5 s after the offer. Cells are points of all counter payments, at 57d1a49e with seed 1.
`storm` has 630 nodes, and its three towns differ in the generator's seed. The last three are the second generator's.

| | `storm` 301, 4 h | `storm` 302, 2 h | `storm` 303, 2 h | `half-connected`, 2 h | `sleeping`, 8 h | `prepared`, 8.3 h |
| --- | --- | --- | --- | --- | --- | --- |
| **on time** | 79.5 | 60.1 | 58.4 | 52.9 | 76.5 | 72.6 |
| an end is off | 3.5 | 3.4 | 3.6 | 0 | 0 | 0 |
| a vendor reaches none of its channel peers, and no reservation covers the amount | 4.6 | 18.7 | 20.4 | 29.0 | 0.4 | 14.7 |
| the same, or only phones, for a payee that is no vendor | 1.8 | 3.1 | 3.1 | 1.3 | 3.6 | 7.1 |
| a payer without a kiosk channel has no hub | 1.9 | 4.1 | 5.0 | 1.4 | 2.8 | 0.1 |
| its hubs are too small, or out of reach | 3.9 | 2.0 | 1.3 | 2.8 | 1.0 | 0.7 |
| a payer's kiosk channel is drained or out of reach, and no hub replaces it | 2.5 | 5.7 | 5.6 | 9.8 | 2.0 | 1.5 |
| the vendor's channels are full | 0.1 | | | 0.5 | 11.3 | 0 |
| a funded first hop had a live path, and the router was late or a relay lacked funds | 1.5 | 0.7 | 1.2 | 1.3 | 1.5 | 0.1 |

The columns of 302 and 303 omit classes under 0.6. That a hub channel cannot pay its own hub (H1b) costs at most 0.1.

A quarter of `storm`'s phones have no kiosk channel, and had 38 to 45% on time in towns 302 and 303, against 65% for the others. Their money passes a phone whose kiosk channel holds a median of 73.00.
The first plan of a preparation knows no hub yet, so small reservations at past payees filled that channel, and so did the relay's own. In town 301, phones refused 709 hub channels of the high priority.

## What was kept

1. **Hubs first.** Without a kiosk channel, reservations at payees need the high priority until the hubs are open.
2. **The balance's price counts only the kiosk channels,** and one more wallet's payments if there are phone peers. A wallet had drained its kiosk channel because it held as much again with a sleeping friend.
3. **A larger second hub** for wallets without a kiosk channel. In town 301 they all chose the hub of the busiest vendor, which was cut off from the other kiosks.
4. **No close for the balance** until that is below half of the reservations. One look at a connected town had closed most of them, also at vendors that were cut off.
5. **A refusal by the first phone raises the priority at all payees.**

## Each change by itself

Percent of 1,450 counter payments on time in the first 2 hours, one run each, from builds with a switch for each change. Differences under 0.7 are noise.

| build | `storm` 301 | `storm` 302 | funding locks started in 302 |
| --- | --- | --- | --- |
| before | 79.6 | 60.1 | 20,503 |
| **kept** | 82.4 | 63.4 | 10,803 |
| the final code (4dcef12b), with other changes to the mesh and the router | 81.9 | 63.5 | 11,065 |
| the reference of the next rows: wallets with a kiosk channel also plan 15 s later (not kept) | 81.9 | 63.5 | 10,481 |
| without 3 | 80.0 | 63.2 | 10,652 |
| without 1 in a preparation's first plan | 81.5 | 62.8 | 12,784 |
| without the phone peers' payments of 2 | 82.0 | 63.6 | 11,753 |
| with halving of a refused hub (not kept) | 82.3 | 63.8 | 10,622 |
| and 60% of a phone's channel for one funder, instead of 25% (not kept) | 82.5 | 63.7 | 10,499 |

- Against an earlier reference, never closing for the balance gave 63.6 for 62.1 in town 302, and 79.7 for 80.1 in town 301. Change 4 lies between the two. Refusing the relays' requests to yield changed nothing.
- Change 5 was measured only with the halving, in the preparation of `prepared`: 1,276 failed reservations for 1,779, and the same share on time in a replay.
- In earlier forms, restraining only the relays gave 79.6 in town 301, only the wallets behind them 80.6, and both 83.2.

## Other towns

Percent on time at the counter and remotely, one run each with seed 1 and no drain. Both columns are of 57d1a49e, the second with the kept switches. There, change 3 also applied in partitions, and an empty first plan had no fallback.

| town | before | after | funding locks started |
| --- | --- | --- | --- |
| `storm` 303, 2 h; not used to choose these switches | 58.4; 29.8 | 64.3; 32.5 | 21,308 to 10,026 |
| `patchy`, 630 nodes, 4 h | 76.4; 81.3 | 80.0; 83.1 | 51,372 to 36,188 |
| `half-connected`, 2 h | 52.9; 74.0 | 54.0; 74.0 | 43,639 to 33,512 |
| `sleeping`, 8 h | 76.5; 29.6 | 77.1; 30.0 | 37,454 to 29,481 |
| `tight`, 16 h | 77.5; 77.8 | 79.3; 80.7 | |
| `prepared`, 8.3 h | 72.6; 20.7 | 72.2; 21.5 | 15,166 to 13,714 |
| `bluetooth --crowded`, 1,260 nodes, 15 min | 33.7; 38.0 | 35.7; 40.7 | 40,588 to 26,721 |

Only an earlier variant, with the budget and hub sizes that failed below, ran for longer: `storm` at 315 nodes had 87.1, 80.1, 77.4 and 67.2 on days 1 to 4, against 83.1, 76.1, 75.9 and 68.5.
So the gain ends as [funds](funds-on-late-days.md) run out.

## What failed

- **Waiting for a hub in every first plan.** A wallet whose purchases were spread over many payees got an empty preparation, which a test of another feature found. Such a plan no longer waits.
- **A budget of half the kiosk balance, and hubs sized for twice the purchases.** With the ordering they gave town 301 its best 83.5, but `prepared` fell from 72.6 to 69.3. Hubs pay nothing there, and money behind a phone is as good as any.
- **Halving alone** lost a point in town 301.
- **Valuing a vendor by its own measured reach,** whatever the wallet's late share, gained nothing. Most purchases at a cut-off vendor are first visits, and its advert reaches few sleeping phones.
- **A late accept.** Up to 5.5 points are purchases at a vendor where a reservation is still opening. The guess was that its accept arrives at the counter, just after the payment has gone to the router. None opened within 15 s, so the lock had probably not reached the vendor.
- A larger share for strangers, a lower price, and a higher assumed backbone share each changed a replay of the prepared state by under 1.5 points, in both directions.

## What stands in the way

- **Vendors that are cut off.** Only a reservation at that vendor pays, and before the storm nothing tells which vendors those will be. Afterwards a funding lock rarely gets there.
- **Reservations that pay one node.** In the three `storm` towns, 4.6 to 8.8 points were late although the payer's reservations at nodes in reach covered the amount together. If every reservation were also a hub channel, they could have paid;
  the changes above take about half of that. It needs a hub channel that pays its hub, and so new rules for invoices after a restart (H1b, V15).
- **`sleeping`.** One vendor sells for 1,624.00 and can receive 571.00, so whatever the policy gains elsewhere fills it sooner. Only a refill helps.
- **Crowded Bluetooth.** At 1,260 nodes an omniscient router could finish 71%, and 34% are on time. 38 points have a funded first hop and a live path, and the median routed or voucher payment that succeeds takes 4.2 s.
  Vouchers pay 15%, since relays refuse over two thirds of the reservations. Nothing was changed for it, nor for `lossy`, `outage` and `burst`, which are unprepared.
