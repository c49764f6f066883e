# What reach costs, and what a wallet's plan can win

## Method

A build with traces logged the wallet's channels and reservations at each purchase. A script compared them with the scenario's true radio components, from 0.5 to 2 s after the offer.
Cells are points of all counter payments at dc59e450, one run each with no drain.

## A large, partly connected town

`patchy --seed 301 --past-purchases --node-count 6300 --duration-s 7200` has **64.1%** of its 1,714 counter payments on time, and 73.3% of the remote ones. That run took 3 CPU hours and had no traces, so its causes are the report's.

| | 6,300 nodes | 2,520 (`--seed 302`, 20 minutes) | 1,260 |
| --- | --- | --- | --- |
| **on time** | 64.1 | 71.3 | 63.6 |
| outside the routing bound | 19.1 | 21.9 | 33.2 |
| a lock toward a node out of reach, or to an old address | 7.7 | 3.8 | 1.8 |
| no route was found in time | 4.6 | 2.4 | 0.6 |
| a queue | 4.2 | 0.5 | 0.6 |
| other | 0.4 | 0 | 0.3 |

Of the 19.1 points, 6.5 have an end without power, 5.2 a vendor and 1.7 another payee that reaches no kiosk by channels, and 5.7 another cut.

The losses within the bound grow with the town, and so does congestion. A report of it reached 11% of the routed purchases at 1,260 nodes, and 44% at 2,520. There, 17% of those with a live funded path were late, against 4% without such a report.
An unprepared town of that size had reports for 2%, so the reservations' searches and closes cause it. [Fewer closes](../decisions/relay-room.md) and [earlier hedges](../decisions/early-hedges.md) followed from this.

## The storm

The first 3 hours of `storm` at 630 nodes, with 1,500 counter payments each:

| | seed 301 | 302 | 303 |
| --- | --- | --- | --- |
| **on time** | 81.1 | 62.9 | 60.5 |
| an end is off, or the payer cannot afford it | 5.5 | 4.9 | 11.7 |
| the vendor reaches no kiosk by channels, and no reservation covers the amount | 3.9 | 13.4 | 13.6 |
| the same for a payee that is no vendor | 2.3 | 2.2 | 2.9 |
| the payer's first hops in reach hold too little | 3.8 | 2.9 | 2.1 |
| none of its first hops has a live path to the payee | 2.7 | 12.4 | 8.4 |
| **the router:** funded first hops had a live path | 0.7 | 1.4 | 0.7 |

So the router can win about a point, and the rest depends on where the money is reserved. The first hour of another generator's `half-connected` is alike: 1.2 points for the router, and 37 for vendors that are cut off.

### A replay of the plan

A throwaway replay without messages copied the preparation's forecast, prices and relays' limits, and then paid over the true radio components. It makes no plan during the outage.
It gave 81.7, 63.3 and 61.4 for those three towns. The first column is the first 2 hours of `storm --seed 301` at full size. Another order of the wallets moves a figure by up to 0.7.

| variant | 6,300 nodes | 630, seed 301 | 302 | 303 |
| --- | --- | --- | --- | --- |
| today's plan | 83.7 | 81.7 | 63.3 | 61.4 |
| a wallet with a kiosk channel also opens a spare hub | 83.8 | 82.4 | 64.3 | 62.6 |
| it values reservations at payees half as much | 83.9 | 81.4 | 63.4 | 61.3 |
| twice as much | 83.4 | 80.6 | 63.8 | 61.1 |
| it opens almost none | 83.3 | 79.1 | 58.9 | 57.3 |
| wallets without a kiosk channel plan first | 83.9 | 81.6 | 63.3 | 61.1 |
| hubs count double | 83.6 | 81.1 | 63.8 | 61.7 |
| a refused hub is halved twice | 83.8 | 81.7 | 63.4 | 61.5 |
| one funder may hold half of a relay's side | 83.7 | 81.7 | 63.5 | 61.3 |
| a budget of 80% | 83.7 | 81.7 | 63.9 | 61.6 |
| half the price | 81.8 | 79.8 | 62.2 | 60.6 |
| *the wallets know which vendors will be cut off* | 84.6 | 82.7 | 67.8 | 63.3 |
| *every channel has ten times the funds* | 87.5 | 85.7 | 74.0 | 70.6 |

In the simulator, the spare hub gave 80.9 and 63.1 against 81.1 and 62.9, and was dropped. In the second town it saved 1.9 points at payers whose kiosk was out of reach, and lost 1.7 for lack of the same money elsewhere.

### What stands in the way

**No variant of the plan gains over 0.2 points at full size, and knowing the future gains 0.9.** Ten times the funds gain 3.8, so the target of 3 points more on day 1 is out of reach on these channels.
All of a resident's money leaves through the phones' kiosk channels. At a purchase, the median wallet with such a channel has 34.00 left in it, and 19.00 in five reservations of about one typical purchase each.
Those cover 26 to 34% of the purchases at vendors that are cut off. More for one use is less for another.

## The loss since release 0.5

[The fixes after 0.5](cost-of-the-fixes-after-0-5.md) seemed to cost a connected and a half-connected town 0.3 to 1.7 points at the counter, in two seeds each. Further seeds show that this was noise.

| counter on time, aaea801f and dc59e450 | seed 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| connected, without the drain | 74.8, 74.2 | 74.9, 74.1 | 74.7, 75.2 | 74.4, 75.1 |
| its purchases that became late; that became timely | 19; 13 | 18; 10 | 10; 15 | 10; 17 |
| half connected; seeds 1 and 2 are from that entry | 78.2, 76.5 | 78.5, 78.2 | 77.9, 78.2 | 77.6, 77.9 |

Any change of timing flips about 30 of the connected town's 933 purchases, mostly those near 5 s or at a kiosk whose channels are nearly full. No purchase was lost in all four seeds.
