# When a relay asks for closes

## Problem

In a prepared, partly connected town, a trace of each purchase showed that many late ones had had a covering reservation at their vendor, and that it had been closed.
Nearly all closes came from relays. A relay asked for them whenever funding locks held more than half of its side of a channel, and a preparation fills up to 80%.
So most relays asked as soon as the outage began, whatever their balance. In one town, the median request came with room for 18 of the relay's mean funding locks, and a tenth with room for over 200.

| `patchy --past-purchases`, at dc59e450 | closes | of those, requested | late purchases that a closed reservation at the vendor would have paid |
| --- | --- | --- | --- |
| `--seed 301`, 1,260 nodes, the first 2 hours | 7,446 | 93% | 21 of 343 |
| `--seed 302`, 2,520 nodes, 20 minutes | 7,943 | 97% | 24 of 607 |
| `--seed 304`, 1,260 nodes, 17 minutes | 2,969 | all | 0 of 560 |

The funders agreed, since a wallet that reaches the town expects few late purchases. But its vendors are often cut off, and routes over many phones often fail.

## Change

A relay asks only while its balance is also below eight times the mean funding lock that it forwards on the channel, and only for the difference. A funding lock is one or two typical purchases, so that needs no fixed amount.
A small channel, such as a phone's, behaves as before.

## The gain by itself

Percent on time at the counter and remotely, one run each with seed 1 and no drain, on ac3ec274 with switches. The towns start at the first payment: `scenario generate patchy --past-purchases`, then `lab/scripts/cut_scenario.py`.

| town | before | after | closes |
| --- | --- | --- | --- |
| `--seed 302 --node-count 2520 --payments-per-hour 2600`, 3,600 to 4,800 s; both with [early hedges](early-hedges.md) that ignore congestion | 73.1; 76.9 | **77.1**; 77.7 | 8,299 to 1,110 |
| `--seed 304 --node-count 1260 --payments-per-hour 3200`, 3,480 to 4,500 s; with two minor changes of the router that were dropped | 72.9; 69.2 | 72.7; 70.8 | 2,793 to 426 |

So the gain depends on the town: it is large where the closes hit reservations that are later needed, and nil in the second town. The first town both showed the problem and measured the fix. The factor of eight was the only one tried.

The requests were built for connected towns, where reservations take the funds of live routes. With this change and the hedges, a prepared `port-halder` (`--seed 301`, 630 nodes, 20 minutes) had 89.5; 89.5 against 88.2; 88.5.
The first 3 hours of `storm --seed 301` at 630 nodes had 80.2; 65.4 against 80.3; 65.7. Runs of days were not made.

## Wrong guess

The closes and the reopenings were expected to cause the town's congestion. In the second town, a quarter of the routed purchases met congestion before and after. The wallets' searches for new reservations cause more of it: 18,000 probes and 12,000 queries in 17 minutes.

**Test.** `relay_asks_for_no_close_while_its_balance_covers_many_payments`.
