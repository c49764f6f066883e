# Where the wallet reserves money

## Problem

In a scattered town the 5 s bound is about 3%, and only a voucher beats it. A voucher needs a reservation that
was opened an hour earlier, at the right payee, from a wallet that knows only its own payments and its radio
neighbors. Reserved money also blocks every hop of its path.

## A replay chose the policy

A simulation of four days takes 15 to 25 minutes, so a script replayed the payments first: real balances,
shortest funded paths, the relays' caps, a reservation usable after about an hour, and 60% of the routed
payments succeeding. Each row changes one thing. The figures are the counter payments that a voucher pays
from day 3 on, and the peak share of the funds in funding locks.

| policy | another generator's `scattered-days` | the preset, seed 1 |
| --- | --- | --- |
| **after a purchase and at advertising vendors; learned size (kept)** | **63.6%, 10.6%** | **47.3%, 12.6%** |
| only after a purchase | 51.1%, 8.7% | 44.8%, 10.5% |
| only at advertising vendors | 41.6%, 5.7% | 29.5%, 6.8% |
| after a purchase, and at saved payees instead of vendors | 53.8%, 10.8% | 46.0%, 11.5% |
| also at saved payees | 62.1%, 12.2% | 48.0%, 13.4% |
| also after a remote payment | 62.7%, 15.2% | 46.9%, 15.4% |
| a fixed 12.00 | 65.0%, 9.7% | 48.1%, 12.9% |
| a fixed 20.00 | 61.8%, 13.1% | 45.4%, 16.8% |
| a fixed 50.00 | 43.9%, 18.2% | 34.1%, 25.4% |
| a size that does not grow with the visits | 62.9%, 9.9% | 46.3%, 12.1% |
| half the size if no path has room | 63.8%, 10.6% | 47.3%, 12.6% |
| refill at 10% instead of 60% | 56.1%, 7.7% | 42.6%, 10.7% |
| close after one idle day instead of four | 29.2%, 7.7% | 27.9%, 7.7% |
| a budget of 25%; of 75% | 56.9%; 65.4% | 46.1%; 47.6% |
| relays cap funding locks at 50% instead of 80%, and adverts stop at 30% | 60.3%, 9.6% | 41.2%, 10.5% |
| a cap of 95% | 63.9%, 10.7% | 49.1%, 13.1% |

"Saved payees" are those whom the payer will pay remotely, reserved at time 0. That is knowledge which no
scenario gives a node, and it still gains nothing beside adverts.

The best fixed size beats the learned one by about a point, because both generators draw every amount from one
distribution and 12.00 was fitted to it. A wrong fixed size costs up to 20 points, so the learned one stayed:
three times the geometric mean of the user's purchases.

The preset stays far below 60%. Of its counter payments from day 3, 5% have an end without power, 25% are first
visits with no reservation, 11% exceed the reservation, and 11% have none open. Vendors' inbound capacity
causes most of this: a typical stall has room for fewer reservations than it has customers, and its sales use
that room up.

## The simulator

Another generator's `scattered-days`, one run each, without the drain:

| | counter payments on time from day 3 | saved by the deadline, days 1 to 4 | funding locks: started; peak share |
| --- | --- | --- | --- |
| policy off | 2.6% | 23.7, 25.9, 21.4, 21.5% | |
| f6e7c56, with a cap of 50% | 50.5% | 33.4, 46.0, 42.5, 45.2% | 16,417; 7.7% |
| a cap of 80% (kept) | 57.2% | 35.3, 48.3, 45.8, 48.7% | 11,698; 9.4% |
| and no reservations at unknown vendors | 47.3% | 28.7, 42.4, 40.7, 44.8% | 6,585; 8.2% |
| and a budget of 70% | 57.7% | 35.5, 48.2, 46.0, 49.1% | 12,220; 9.6% |
| and 50% instead of 25% per funder | 57.1% | 35.6, 48.6, 45.8, 48.3% | 11,198; 9.6% |
| and adverts to existing customers (2002311) | 56.4% | 34.8, 48.2, 45.8, 47.4% | 14,512; 10.0% |
| 193def3, with the rules below | 57.1% | 35.0, 47.7, 45.3, 48.7% | 10,897; 9.8% |

The last two rows also include other changes to the mesh and the router. Adverts to existing customers were
meant to replace failed refills. A later pair of runs gave 57.8% with them and 57.1% without, so the gain is
within the noise, and they cost a sixth to a quarter more funding locks. They were removed.

A search once offered a funding lock 24 times to a hop that had no room. Now such a hop is excluded for the
whole search, and a reservation tries at most four locks.

## Connected towns

The first rule, "reserve after any purchase that takes over 3 s", was wrong in two ways.

| town | rule | funding locks; peak share | counter payments on time, policy on and off |
| --- | --- | --- | --- |
| `port-halder`, 1 hour | any slow purchase | 1,721; 1.0%, and 22% more radio bytes | 89.2%, 89.1% |
| `port-halder`, 30 min | near 8 or more kiosks, only if a fifth are slow | 357; 0.4% | 90.8%, 90.7% |
| `ten-days`, 210 nodes | any slow purchase | 10,391; 20.2% | 82.6%, 86.1% |
| the same | 193def3 | 106; 1.7% | 85.6%, 85.3% |

In `ten-days`, purchases were slow because channels had run dry. Each brought a reservation, which took more
liquidity, which made more purchases slow. With a quarter of the funds over three days, ignoring purchases that
*fail* with `no_liquidity` left 345 funding locks, and ignoring every purchase of which any *attempt* met an empty
channel left 24. The kept threshold is 4 kiosks, so that small towns count as connected.

In `patchy` at 420 nodes, day 2 has 75% of the counter payments on time, against 61% without the policy and a
bound of 65%. Vouchers pay about half of them. The aim was 15 points above the bound.

## Adverts

A vendor cannot time its sales, because the customer's scan is part of that time. It advertises when it has ten
recent sales and a reservation for every tenth of them, which happens only where customers found purchases slow.
The advert is unauthenticated and accepted only from a radio neighbor. A liar can hold at most a quarter of a
wallet's funds, for up to 44 days, and gets none of them.

## What is stored

A prefix in the reservation's id marks it as the policy's, which survives even an empty disk. The habits are one
record, written 30 s after a change; losing it restarts the idle timers and costs a few slow purchases.

## A voucher's time

The median was 0.104 s, of which 6 ms were the simulator's: a client saw its invoice only at the end of the
engine's 10.6 ms window. With the window ended at that commit it is 0.097 s, 1.18 times the roofline of 0.082 s.

## A failed purchase changes nothing

The policy used to open a reservation 3 s into a purchase, and to close reservations for any payment that needed their money. With the kiosk off, that closed
a reservation whose money could not return; with the payee off, it locked money much later, when little was left. Now only a saved purchase opens one, and a close needs
an echo from its path and from the payee. The mesh's estimate was not enough, since it calls a dead kiosk live for seconds.

Opening after failed purchases too would pay 60.3% from day 3 on `scattered-days`, against 58.0%, and the loss was larger on `patchy`. Vendors that are cut off
now advertise from their fourth sale, which took `patchy` from 19.5 back to 23.0% of the counter payments.

## What reservations cost other payments

Another generator's `scattered`, whole runs, one each. Points of the ceiling committed, against the same or a nearby build with reservations off.

| build | funding locks | loss |
| --- | --- | --- |
| cdf1f41 | 5,461 | 7.9 |
| a funding lock waits 30 minutes for another list (0cf15b7) | 4,532 | 4.9 |
| earlier adverts, and a wait by the carry delay (9370922) | 5,294 | 8.8 |
| the same with a four times longer wait | 5,161 | 8.3 |
| payments displace waiting locks; a tenth of the funds an hour; no invitation with over 3 sales under way | 2,736 | 1.7 |
| the same without the limit per hour | 2,689 | 2.7 |
| **with over 8 sales (kept)** | 3,462 | 4.1 |
| and the limit per hour on live channels of a partitioned town too | 3,729 | 1.5 |
| that limit, 3 sales, and no advert followed while the wallet has an open lock | 1,419 | -0.6 |

I expected the channel's turn to be the whole cost. Funds matter as much, and my first delay made that worse: a waiting funding lock still kept its amount from payments.

The cheapest rows lose the main job. Counter payments on time on `scattered-days`, with rule V3:

| rule | day 1 | from day 3 | funding locks per voucher payment |
| --- | --- | --- | --- |
| **8 sales (kept)** | 30.3% | 59.0% | 2.4 |
| 3 sales | 21.6% | 57.8% | 2.4 |
| the last row above | 14.3% | 51.5% | 2.4 |

The limit on live channels more than halves the vouchers of the first hours, and would hold a user's own second reservation for an hour beside a working kiosk.

Over a quarter of the funding locks are refused for a relay's shares or funds. Shares of 95% per channel and 60% per funder gave 58.2% and 2.0 locks, against 56.5% and 2.6 in the same build.
They were not adopted: they leave payments a twentieth of a channel.

## Only a busy channel holds a funding lock back

Those rules cost `patchy` its vouchers, although its channels are mostly idle. With the larger budget for replicas, one run each:

| funding locks wait and are limited | `patchy`: counter, remote on time | `scattered`: committed, saved |
| --- | --- | --- |
| never, in cdf1f41 | 24.1%, 79.1% | 60.4%, 50.9% |
| on every carried channel | 21.0%, 82.4% | 69.3%, 60.6% |
| the same, with a wait of at most 30 s | 21.8%, 80.4% | 68.5%, 59.4% |
| never | 24.7%, 80.0% | not run |
| **while the channel has an open payment (kept)** | 25.0%, 80.0% | 67.9%, 59.4% |

## A paid payee displaces no stranger

With a full budget, release 0.2 closed a reservation at a vendor that it had never paid, to make room for one that it had. That was dropped without a
measurement, and its test weakened. The commit "Let a paid payee displace a reservation that only an advert opened" restores it. Counter payments on time in
another generator's towns, in percent, by seed from 1; the measured build also displaced the reservations of a preparation:

| | `scattered-days` | `prepared` |
| --- | --- | --- |
| **no displacement (kept)** | 51.90, 51.50, 51.98, 51.75 | 68.55, 68.05 |
| displacement | 51.53, 51.24, 51.80, 51.40 | 68.41, 67.98 |

It lost in all six pairs, and started 1.4 to 2.5% more reservations on `scattered-days`. The test now states exactly which reservations remain.

## Refusals replace the pacing

The limit per hour and the rule of eight sales cost the main job. On `scattered` at 1,575 nodes, over half of the funding locks were queued while they held funds upstream,
and the busiest vendors invited nobody. The model of `stop-and-wait.md` got adverts and funding locks; it matched the simulator within 2 points on the other generator's town.
Cells are the counter's share on time, then the percent of the ceiling committed. Under a point is noise.

| model | other `scattered` | `scattered` at 1,575 nodes |
| --- | --- | --- |
| reservations off | 2.3; 79.2 | 0.7; 68.4 |
| the limit per hour, and eight sales | 4.7; 74.5 | 2.8; 66.9 |
| neither | 6.6; 69.9 | 8.3; 62.7 |
| the same with unlimited funds, against 85.9 and 72.3 with reservations off | 9.2; 84.4 | 13.4; 73.3 |
| **no retry, and a relay refuses a lock that leaves under 4 times its open payments** (5 was built) | 6.2; 74.0 | 6.4; 64.7 |
| 10 times | 5.6; 75.5 | 4.3; 66.1 |
| neither, and the three busiest vendors' adverts spread over the town | 8.9; 67.3 | 8.9; 61.2 |

So the cost is liquidity, not turns, and no rule raised the counter's share for free. Adverts across the town were not built, since one liar would reach every wallet.

On the other generator's `patchy`, 26% of the counter payments found their reservation still opening, and 24% had not met the vendor a minute earlier. A phone now passes an advert to its next six neighbors.
With that and adverts from the third sale, vouchers pay about 230 payments, against 167 to 186. The vendor signs it, or anyone could fill another's channels with third parties' money.

| tried in the simulator, one run each | result |
| --- | --- |
| no retry after a refusal | `scattered-days` fell from 59 to 56% from day 3. Retries only at payees that the user has paid give 58% (kept); one retry everywhere gives 59%, for a quarter more funding locks at 1,575 nodes |
| funding locks also wait on idle channels | about 1.4 points more committed on `scattered`, but `patchy`'s counter fell to 25%, and with the full wait to 22.5% |
| a wallet follows no stranger's advert after four failures in an hour; funding operations leave a channel's second list to payments | kept, but measured only together with other changes |
