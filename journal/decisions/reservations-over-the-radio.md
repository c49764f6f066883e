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

Whole runs then chose between the last two settings. The figures of 0.4 and 0.5 in the first column are from earlier measurements.

| design | that town, 3,000 s | `scattered --seed 811`, 315 nodes | its funding locks; MB an hour from the median phone |
| --- | --- | --- | --- |
| 0.4 | 27.9 | | |
| 0.5 | 22.5; 75.6 | 6.3; 45.3 | 4,687; 3.40 |
| three openings at a time, and 10 s of wait for a queue | 26.5; 75.4 | 8.9; 45.2 | 3,882; 3.29 |
| **six openings, and no wait (kept for such a wallet)** | 28.1; 75.2 | 9.1; 45.7 | 4,475; 3.43 |

So the first town is level with 0.4 again, and not measurably above it. A prepared scattered town of the other generator has 72.5; 20.9 over a day, against 72.2; 20.5, with the third row's settings.
Its prepared half-connected town has 52.7; 69.8 over 90 minutes, against 50.7; 69.8.

**Asking only for the high priority in a partition lost.** In `scattered` it gave 9.3; 46.0 with 3,197 funding locks and 3.07 MB an hour, since fewer are refused.
But in the first 1,300 s of the half-connected town, vouchers paid 12.6% of the purchases on time, against 13.8 and 14.1 in two runs without it. [The patch](reservations-over-the-radio.patch) names its commit.
A rule that switches to it after a wallet's first refusals might have both gains, and was not tried.

## Slow links

Over slow links a wallet now opens only what its own purchases have shown to be useful: a top-up of a reservation that is half spent, or a first one after two recent purchases at a payee.
A partition of 10 minutes lifts that, because only vouchers are on time in a scattered town, whatever its links. A crowded mesh reports shorter partitions while it is connected.

| `bluetooth --crowded --past-purchases` | 0.5 | nothing opens | one opening at a time, at past payees | **kept** |
| --- | --- | --- | --- | --- |
| seed 301, 1,260 nodes, 900 s | 34.1; 46.0 | 38.1; 55.7 | remotely 48.3 | 36.7; 52.0 |
| seed 302 | 38.4; 64.3 | 38.4; 73.0 | | 39.0; 74.0 |
| seed 303 | | | | 43.1; 76.0 |
| seed 304, 420 nodes, 4 hours | 33.4; 73.9 | | | 34.8; 75.5 |

The three short towns average 39.6; 67.3, where 0.4 had 31.5; 63.8 and 0.5 had 38.0; 60.1. The two middle columns and 0.5's run of seed 302 used another seed of the simulator.
In the 4 hours, the searches during the outage fell from 1,865 to 274, and the median phone's bytes by a fifth.

## What stands in the way

In the half-connected town, of the first 1,123 purchases with the kept settings:

| the payer's state at the purchase | percent |
| --- | --- |
| an open reservation covers it; one is too small | 16; 2 |
| its funding lock is under way, for a median of 51 s by then | 30 |
| it has never heard of the vendor | 24 |
| its search has offered no lock yet | 12 |
| it knows the vendor, but the plan has opened nothing, or that has failed | 13 |

A carried lock takes longer than a customer's walk to the counter. A tenth of the searches wait about 2 minutes for their first lock, probably for a probe's confirmation; a shorter wait was not tried.

On crowded Bluetooth the counter's target of 45% is missed. Reservations pay 15% on time, and a quarter of the purchases of seed 301 were late in queues on 0.5.
More vouchers need more room: half of the preparation's refusals come from the vendors' own channels, and the median reservation holds about one typical purchase.
