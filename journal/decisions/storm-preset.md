# The preset `storm`

The target needs one town: 6,300 devices for ten days, 85% of the phones suspended, 150.00 for the median resident, and a partly connected radio. The preset was fixed before any node ran on it.
Only figures that do not depend on the router went into it: the bound, and the sizes of the channels.

## What was calibrated, and against what

Two towns of the second generator are of this kind. The target leaves the radio and the vendors' channels open, so both were set to lie between those towns.

| | `sleeping` | `tight` | `storm`, 6,300 nodes, first 3 hours |
| --- | --- | --- | --- |
| bound of the counter payments, % | 70.7 | 82.5 | 73.5 |
| what the median stall can receive, in days of its takings | 7.1 | 4.9 | 5.7 (630 nodes, 3 days) |
| phones without a kiosk channel, % | 28 | 27 | 25 |
| takings that vendors pass on, % | | 71 | 60, and the usual remote payments |

The table's `storm` had 3.0 times Port Halder's funds, and a median resident with 160.11. The preset has 2.8 times.

- **Radio.** Port Halder's ranges were the first and only ones tried. Sleep alone makes that radio partly connected, since the phones no longer bridge the gaps between kiosks.
- **Stalls.** With the other markets' channel sizes, a stall would be full after about a day and a half, so their inbound funds are four times as large.

## Contacts

The generator limits a kiosk to 16 phones. If sleeping phones took those links, they would crowd out the few that are awake. So the payments are drawn first, they decide when each phone is awake, and only awake phones scan.
Payments between neighbors can then not be drawn from the contacts, as in the other markets. They go to a resident who is at home or at work within range.

That leaves 11 contacts per node and hour instead of 90, so the preset stores them. `ten-days` computes its contacts anew for each pass, on one thread.

## Affordable payments

A payment is affordable if the payer owns its amount, whether or not that money is free, and by the run's own saved payments. A product that fails more leaves its payers more money, and so has more affordable payments to fail.
The share of all payments therefore stands beside it.
