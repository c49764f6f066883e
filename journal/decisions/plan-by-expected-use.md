# One plan by expected use

## Problem

The earlier policy ([reservation-policy](reservation-policy.md)) had a rule for each occasion: a slow purchase, an advert, a preparation, a refill. Each reserved a fixed multiple of the typical amount
at one vendor, first come, first served. It knew no hubs, and nothing but the payer's own payment ever took a reservation back. Prepared towns that were half connected or asleep had 48 to 57% of their counter payments
on time, and preparing cost a connected town 9 points.

## A replay chose the design

A simulation of one town takes 5 to 50 minutes, so a replay without messages came first: real balances, outages and live links, and a random delay for each carried message. Its wallets knew only what a node can:
their own purchases, the listings before the storm, and the adverts that reached them. Its figures for the earlier policy are within 2 points of the simulator's.

Cells are percent of all counter payments on time, over whole runs, one replay each; 0.5 is noise. The first four towns are the second generator's. The presets have 1,260 nodes and one day.

| | `half-connected` | `sleeping` | `tight` | `prepared` | `patchy` | `scattered-days` |
| --- | --- | --- | --- | --- | --- | --- |
| the earlier policy | 46.1 | 56.1 | 64.0 | 68.3 | 79.5 | 54.0 |
| **the plan** | 65.3 | 73.0 | 69.6 | 73.8 | 85.2 | 64.7 |
| without hubs | 49.8 | 63.8 | 68.5 | 73.3 | 80.8 | 64.2 |
| without frequent contacts | 65.3 | 72.3 | 70.1 | 70.8 | 85.1 | 62.1 |
| vendors never ask for a close | 65.3 | 70.7 | 69.2 | 73.8 | 85.1 | 64.7 |
| closes only when the budget is full | 65.5 | 72.9 | 69.5 | 73.6 | 85.0 | 64.7 |
| one route for each priority; two | 61.5; 64.3 | 72.3; 72.9 | 69.8; 69.6 | 68.4; 72.6 | 84.0; 85.1 | 59.2; 63.5 |
| phones as hubs left out (kept) | 65.3 | 73.0 | 69.5 | 73.8 | 84.9 | 64.6 |
| a budget of 70% | 65.4 | 73.4 | 68.5 | 74.1 | 85.2 | 64.9 |
| all listings reach everybody each hour (not built) | 66.3 | 73.4 | 70.0 | 75.1 | 85.1 | 65.2 |

These were measured against an earlier setting of the other parameters, each by itself:

| change | gain, in points |
| --- | --- |
| three priorities, against one limit of 80% | 1.5 on average, 3.8 in `scattered-days`; 3 to 7 more remote payments have a funded path |
| one limit of 50% at relays, instead of priorities | 3.3 less on average |
| the town's habits count as 10 purchases, not 5 | 0.8. Only 17 to 52% of the purchases are at a past payee |
| a new purchase counts fourfold, not once | 0.4 |
| any hub serves any vendor while the kiosks reach each other | 3.5 in `storm`, 0.6 to 0.8 in `sleeping` and `tight` |
| a wallet with a kiosk channel expects fewer late purchases | 0.4 |
| a relay limits its own reservations by priority too (not built) | none at the counter; 1 to 5 more remote payments have a funded path |
| halving the amount after the last refusal; 50% for one funder; routable reservations at vendors (none built) | none |

## Wrong guesses

- **Hubs first.** Assuming before the storm that a vendor reaches its hub half of the time lost 5 points in both scattered towns, against no hubs at all. A mistake toward vendors is cheap to mend in a connected town,
  and one toward hubs takes hours in a scattered one. The assumed reach is now a quarter, and grows once the wallet sees the kiosks connected.
- **The payers' money is the limit.** The budget hardly matters. The phones that relay for others, and the vendors' channels, run out first. A fixed price suited either rich or poor towns;
  one in proportion to the wallet's money suits both.
- **Any route will do.** After a refusal the router found detours of five and six hops through phones, which took a third of `storm`'s reservations and the funds of every phone on the way.
  A detour is now one hop at most, and a refusing hop is remembered.
- **A connected town is a fast one.** On crowded Bluetooth links, the first version closed 1,300 reservations in a town with 1,000 payments, and the second opened 700. Both delayed the payments.
- **A smaller amount is not worth a try.** The replay gained nothing by halving. But a user's `prepare` then failed whole where its amount exceeded a relay's quarter for one funder, which an outside test found.
  A preparation now halves at past payees. Over the internet, each such attempt took about 100 s in a test without radio links; the cause is not traced.
- **The balance's price holds for every wallet.** One with less than four purchases' money reserved nothing, even at its only vendor.

## The simulator

Percent on time at the counter and remotely, one run each with seed 1 and no drain. The mesh and the router changed during these runs too, so the first table includes their effects, and its rows are from different builds.

| town | before | the plan at a price of 0.25 |
| --- | --- | --- |
| `sleeping`, whole | 56.8; 24.5 at 79fe7d01 | 69.4; 29.2 |
| `sleeping`, 4 hours | 71.1; 28.6 | 86.0; 32.1 |
| `prepared`, whole | 68.5; 22.5 at 79fe7d01 | 71.6; 20.9. Without hubs, in an earlier build, 72.0; 21.5 |
| `storm`, 630 nodes, 12 hours | 70.0; 61.1 | 77.4; 66.9 |
| `port-halder`, 630 nodes, 1 hour | 80.1; 78.8, and unprepared 89.1; 82.5 | 88.6; 82.3. Without hubs 87.6; 81.7 |
| `port-halder`, 1,260 nodes, 1 hour | | 83.9; 83.3, and unprepared 84.5; 83.6 |
| `bluetooth --crowded`, 1,260 nodes, 30 minutes | 36 at 79fe7d01 | 36.5; 62.8 |
| `outage`; `burst`; `lossy`; `thin`, all unprepared, counter | 82.3; 87.4; 89.2; 80.0 | 82.3; 86.6; 87.9; 79.8. The remote payments of `burst` fell from 58.0 to 54.4 |

The first 2 hours of `half-connected` had 53.0; 71.7, with no run of the earlier policy beside it; the replay gives that policy 43 there. Whole runs of `half-connected`, `tight`, and the presets `patchy` and `scattered-days` did not finish in the time that there was, so only the replay speaks for them. It was 4 to 5 points too high for `sleeping` and `prepared`.

The first 4 hours then set the last parameters, in one build. `prepared` has about 370 counter payments there, so a point is noise.

| price | backbone share assumed with a kiosk channel | `storm` | `prepared` | reservations started in `storm` |
| --- | --- | --- | --- | --- |
| 0.25 | 0.2 | 75.9; 64.2 | 73.4; 20.1 | 13,741 |
| **0.15 (kept)** | **0.2** | 77.9; 65.4 | 75.3; 18.7 | 16,642 |
| 0.15 | 0.5 | 77.6; 65.0 | 74.7; 19.2 | 15,600 |
| 0.09 | 0.5 | 78.9; 65.3 | not run | 16,393 |

At 0.15, with the share 0.5, `port-halder` at 630 nodes has 87.5 prepared and 87.9 unprepared. Opening three reservations at a time instead of six gave 74.2 against 73.4 in `prepared`, with a tenth fewer bytes, so a partition has three.

With all of that and the halving, the first 4 hours of `storm` have 79.2; 65.7, and start 22,533 reservations. The halving probably adds most of the further 5,900.

## What stands in the way

[Hubs first](hubs-first.md) has a later loss budget, and addresses the second and the fifth of these.

- **`sleeping`: the vendors' channels.** 19 points are late for liquidity although a route is live. The busiest vendor sells for 1,624.00 and can receive 570.00. The replay's limit under that is about 74.
- **`storm`: the phones that relay.** In one run, wallets without a kiosk channel had 55% on time, and the others 88%. Their relay holds 40.00 to 100.00 toward its kiosk, shares that with its own reservations, and sleeps,
  so a hub channel rarely exceeds three purchases. A channel with a kiosk would mend that; no policy does.
- **`prepared`: the guess.** 6 to 7 points are purchases at nodes that are no vendors, and 5 to 7 have money at a hub that is out of reach. Nothing before the storm tells a scattered town from a connected one.
  A real phone has its radio then, and could sample it; the simulator gives it none.
- **Crowded Bluetooth: queues.** At 630 nodes vouchers pay 19%, and 25 points are late in queues, 15 of them with a hub channel that covers the amount.
- **The preparation's cost.** It starts 20 to 36 funding locks for each node, of which most are refused; the earlier policy started about 14. A refusal does not say how much room there is, so a wallet finds the price by trying.
  Room per priority in the routing table would save most of them.
- **Short, unprepared outages.** In the preset `scattered` at 420 nodes, an hour's 2,500 funding locks pay under 1% of the payments, and radio bytes are 3.9 MB an hour against 2.6 without reservations.
