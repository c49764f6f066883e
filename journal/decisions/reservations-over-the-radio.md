# What a wallet reserves over the radio

## Problem

Release 0.5 paid less on time than 0.4 in two kinds of town. Traces of each reservation showed why.

- **Unprepared and half connected.** Only vouchers are on time there, and a customer has about a minute between a vendor's advert and the purchase. The plan came 5 s after the advert, or 120 s after it if the node saw a queue.
  It paused for 10 minutes after each failed purchase, and 70% of the purchases fail. One connected instant hid the partition for 10 minutes.
  The first vendor heard of got the whole forecast, so the median reservation was 40.40 against 9.38 in 0.4.
- **Crowded Bluetooth.** Prepared wallets kept opening reservations during the outage, each with a search of up to 2 hours. Those searches sent three quarters of the background probes and queries, and remote payments waited behind them.

Figures are percent on time, at the counter and then remotely, of one run without the drain. About one point is noise at the counter, and three of 300 remote payments.

## A partition

A half-connected town of another generator, with 1,050 nodes. Each row adds to the one above, over its first 1,000 s:

| change | on time |
| --- | --- |
| 0.4 | 23.9; 55.7 |
| 0.5 | 20.5; 55.9 |
| at most three typical amounts at a payee, and one for each purchase there | 21.6; 57.1 |
| a partition counts at once, and the pause is 15 s | 22.2; 54.3 |
| the plan follows an advert at once | 23.1; 50.6 |
| no hub | 24.1; 55.1 |

Over its first 1,500 s:

| design | on time |
| --- | --- |
| 0.5 | 20.4; 66.0 |
| those changes, with the short pause only in a partition | 24.7; 63.0 |
| no pause after an advert, no wait for a queue, and six openings at a time | 26.9; 61.3 |
| no limit on the size and three openings; unknown vendors take a share of the forecast, and strangers need the high priority | 23.2; 60.2 |

I expected the last row to be the principled form of the limit. It left the payees that the user had paid once at 44.00, since one purchase is then half of the evidence.
**The limit and the rule against hubs were kept only for a wallet with no preparation and fewer than eight purchases,** so that the forecast takes over once it has data. Eight was not tuned.

## Slow links

Over slow links a wallet now opens only what its own purchases have shown to be useful: a top-up of a reservation that is half spent, or a first one after two recent purchases at a payee.
A partition of 10 minutes lifts that, because only vouchers are on time in a scattered town, whatever its links. A crowded mesh reports shorter partitions while it is connected.

| `bluetooth --crowded --past-purchases` | 0.5 | nothing opens | one opening at a time, at past payees | **kept** |
| --- | --- | --- | --- | --- |
| seed 301, 1,260 nodes, 900 s | 36.6; 46.3 | 38.1; 55.7 | remotely 48.3 | |
| seed 302 | 38.4; 64.3 | 38.4; 73.0 | | 39.0; 74.0 |
| seed 304, 420 nodes, 4 hours | 33.4; 73.9 | | | 34.8; 75.5 |

In the 4 hours, the searches during the outage fell from 1,865 to 274, and the median phone's bytes by a fifth.
