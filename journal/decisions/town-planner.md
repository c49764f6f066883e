# The town's planner

## The problem

On its given channels, `storm` with 315 nodes pays 83% at the counter on day 1 and 53% on day 10. A quarter of the phones have no kiosk channel, so their first hop sleeps. Money in channels between phones cannot leave them.
An operator also had no way to choose channels at all. The planner may use the nodes, their money and their past purchases, and nothing of the storm.

## The limit

A replay split each payment over augmenting paths, with a perfect radio. "Unlimited" gives every kiosk infinite money, so only the payer's own can be short.

| counter payments that are funded on the last day, % | given | planned | unlimited |
| --- | --- | --- | --- |
| `storm`, 315 nodes, day 10 | 55.6 | 75.8 | 79.1 |
| `storm`, 6,300 nodes, day 10 | not run | 79.4 | 80.0 |
| the second generator's `tight`, last day | 66.9 | 97.6 | 100 |

**So no channels pay more than about 80% on day 10 of `storm`: the other payers have run out of money.** The plan is within 1 to 3 points of that. Its payers are poorer, since 4 points more of the remote payments, which include the wages, find no room.

## What was chosen

A cent that crosses a hop needs a cent of the kiosks' money there. At full size they own about twice what vendors keep and residents need as room. A tree of 300 kiosks has paths of five hops, which that cannot fund.
So the plan uses only 15 kiosks as hubs, joins each pair of them, and attaches every phone to two. The tree was rejected by this count, and never built.

No solver library is used. Each hop's need is a closed form, and one factor scales all to the budget. A linear program would have optimized the expected flows, but the loss comes from the flows that the past does not show, and the table below is flat around the choice.

Each change by itself, in a replay that knows which kiosks are in radio reach of each counter and has no reservations. Cells are the percent of counter payments in all; on the last day; and of remote payments.

| plan | `storm` 315 | `tight` |
| --- | --- | --- |
| as chosen | 82.8; 74.1; 87.6 | 79.3; 88.0; 93.3 |
| 3.3 times the margin between hubs, which was the first guess | 82.5; 72.8; 86.9 | 79.0; 87.8; 91.6 |
| 6.7 times | 76.2; 62.4; 84.6 | 77.3; 75.1; 88.9 |
| 36% of the residents' room | 82.2; 72.6; 85.7 | 78.6; 85.3; 88.4 |
| 40% of the vendors' need | 82.5; 70.0; 88.1 | 79.7; 89.6; 95.6 |
| no margin for a shift in demand | 82.5; 74.9; 87.9 | 75.9; 81.3; 93.8 |
| no money for the kiosks beside a vendor | 83.0; 74.7; 88.0 | 79.3; 87.8; 93.9 |
| 3 hubs for each vendor, not up to 8 | 82.7; 73.6; 87.7 | 79.0; 87.3; 93.0 |
| 8 hubs, not 15 | 83.0; 74.6; 88.2 | 80.7; 90.0; 94.2 |

Eight hubs are a little better, but three failures would then take both kiosks of 11% of the phones, against 3%. The factors were tuned on these two towns, and `storm` with 6,300 nodes was only a check.

## In the simulator

[The journal](../measurements/release-0-5.md#the-storm-at-7a291a8f) has the figures. They are within 1 point of the replay for `storm`, and 3 above it for `tight`, where reservations pay at counters without a kiosk.

Two presets with 1,260 nodes and seed 1 ran only their first hours, planned: `patchy` had 93.3% until 14,400 s, and `scattered-days` 86.6% until 10,800 s. Their runs on the given channels did not finish.
Before hubs, those had 78 and 56% in the first two hours of trade. `scattered-days` with 6,300 nodes and 178,000 private channels was simulated for 1,800 s, which is before its first payment. Its replay, without reservations, pays 69%.

**With three kiosks off,** the target was a loss of at most 10 points. Each column stops the kiosks whose ids have one remainder by 5, so every kiosk is off once. The first includes the town's largest vendor, whose own sales are lost.

| counter on time, % | none | 0 | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- | --- |
| `bluetooth`, 315 nodes, seed 7, one hour: given | 77.7 | 25.4 | 54.9 | 57.1 | 69.3 | 44.0 |
| planned, with private channels | 91.4 | 66.3 | 83.7 | 84.6 | 87.3 | 81.6 |
| `storm`, 315 nodes, day 1: planned, without them | 94.4 | 59.7 | 85.1 | 81.0 | 73.4 | 78.8 |

`bluetooth` meets it except with that vendor, which alone costs 14 of its 25 points. **`storm` misses it.** Its phones sleep, so a dead kiosk also cuts the radio.
Two further sets show that: the planned town had 70.2 and 81.5, and the given one 36.8 and 48.1. In both, over 20% of the purchases had no kiosk in reach or an end off. Only private channels or more kiosks would help there.

## What failed, and wrong guesses

- **Positions hardly matter.** In `storm`, `sleeping` and `tight`, a counter reaches nearly all kiosks or none. Only `half-connected` is in between.
- **The kiosks beside a vendor were too small to be advertised** as ends of hub channels. The fix changed `half-connected` from 77.0 to 76.9 in its first three hours. It stays, since that money had no use otherwise.
- **A vendor that opens during the storm gets only a resident's room.** In `tight`, such vendors are most of the 8 points that the replay loses at payees without history, and day 2 falls to 64%.
- **The forecast is too low late in the outage.** For `storm` with 315 nodes it says 58% on day 10 and 83% in all, and the replay of the real payments 76 and 87%. The past purchases are 15% more a day than the storm's, and it knows no transfers.
