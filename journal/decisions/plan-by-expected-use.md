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
