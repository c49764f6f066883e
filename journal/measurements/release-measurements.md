# Measurements of release 0.3.0

"Now" is e46bd78, or with † 4e31bf2, which adds a fix for closing channels and a search around silent neighbors. Three values are seeds 301 to 303.
Older commits ran on the same towns, except figures in brackets, which are earlier ones from other seeds. An empty cell was not measured.
One simulation of a town had a violation, the steady load below. cdf1f41's `payday`, `bluetooth` and steady load, and the kiosk reboot, ran without the checker. [Performance](../../docs/performance.md) has the commands.

## Another generator's towns

Counter / remote payments on time, in percent of all.

| town | cdf1f41 | e78eebd | now |
| --- | --- | --- | --- |
| `burst` | 66.5 / 52.2 | 85.5 / 48.8 | 87.6 / 57.5 † |
| `disbursement` | 85.7 / 76.8 | 91.8 / 72.9 | 92.4 / 72.2 † |
| `outage` | 82.7 / 80.8 | 82.3 / 76.9 | 82.3 / 78.8 † |
| `lossy` | 88.4 / 89.5 | 84.3 / 85.6 | 88.8 / 88.3 † |
| `thin` | 79.8 / 88.7 | 80.0 / 86.2 | 80.2 / 89.0 † |
| `patchy` | 24.1 / 79.1 | 25.8 / 78.7 | 27.6 / 79.3 † |
| `scattered` | 5.3 / 38.7 | 4.7 / 43.1 | 6.9 / 43.1 |
| `scattered-days` | 51.9 / 18.1 | 52.0 / 19.9 | 52.0 / 20.4 |
| `prepared` | 31.7 / 18.3 | 68.5 / 22.5 | 68.5 / 22.8 † |

## Connected towns

Percent of the ceiling at the counter, unless stated.

| case | target | cdf1f41 | e78eebd | now |
| --- | --- | --- | --- | --- |
| `port-halder`, % of all | no worse; within 0.3 of e099bb6's 91.91, 92.07, 91.13 | 92.19, 92.25, 91.43 | 91.71, 91.94, 90.98 | 91.69, 91.89, 91.24 † |
| the same, reservations on / off | no worse | | | 91.68, 92.02, 91.20 / 91.70, 92.06, 91.20 |
| median, s | 1.1 times 0.71, 0.69, 0.67 | 0.71, 0.70, 0.68 | 0.79, 0.77, 0.75 | 0.71, 0.69, 0.67 † |
| bytes per channel hop | 950 | 738, 733, 738 | 852, 845, 854 | 866, 851, 858 † |
| median phone, kB an hour | 1.1 times 127, 117, 117 | 160, 153, 142 | 235, 215, 209 | 244, 213, 204 † |
| other `burst`, % of all: counter / worst 100 s / remote | 88 / 75 / 65 | 66.5 / 25.5 / 52.2 | 85.5 / 71.2 / 48.8 | 87.6 / 75.9 / 57.5 † |
| points below normal, 2 to 4 minutes after it | 3 | 56.5 | 3.6 | 7.7 † |
| its counter, reservations on / off | no worse | | | 87.5 / 87.3 |
| `payday`: worst 100 s / points below normal afterwards | 75 / 3 | 62.0, 49.6, 56.4 / 15.2, 20.7, 10.5 |  | 82.2, 83.3, 81.2 / 0.4, 2.2, 0.5 |
| saved a second, at 8 offered |  | 7.2, 4.2, 4.6 |  | 6.8, 3.9, 4.2 |
| at 16 | 90% of that | 7.2, 7.2, 4.4 |  | 9.1, 6.6, 5.5 |
| at 40 | 90% of that | 7.1, 5.5, 3.6 |  | 9.9, 6.7, 5.7 |
| other `disbursement`: counter / remote | 96 / 96 | 91.5 / 88.9 | 98.0 / 84.4 | 98.7 / 83.7 † |
| other `outage` / kB an hour | 97 / 500 | 94 / 1,337 | 93 / 608 | 93 / 816 † |
| other `lossy` | 98 | 94.0 | 89.8 | 94.5 † |
| other `thin` | 98 | 95.9 | 96.2 | 96.4 † |
| `bluetooth` | 95 | 85, 74, 86 | (77 to 78) | 86, 86, 87 |
| with `--crowded` | 60 | 15, 17, 20 | (14 to 16) | 32, 32, 37 |
| a kiosk with 4,000 channels is on time again | 10 s | (20 to 30 s) | (over 90 s) | relays 43 of the control's 48 in the first 10 s, then 50 of 51 |
| 1,000 reservations against 200, from 100 wallets | 6 times | (35 to 43) | (4) | 2.8 to 4.7, all open; [slower from 1,000 wallets](reservation-bursts.md) |
| other `burst` on real processes | recovery in 2 minutes | | (52 to 60% afterwards) | No violation. Counter: 89% normally, 40% at worst, 77% from 2 to 4 minutes after the burst. |
| against LDK: median, capacity, throughput | 4 times | | (3.2, 6.3, 3.4) | 3.49, 6.35, 3.97 |

The steady load is `port-halder` at 630 nodes on 100 kbit/s, with 100 times the funds, for 20 minutes. Its capacity was not searched again: 8 a second already overloads seeds 302 and 303.
**At 40 a second, seed 302 has one lock past its bound.**
Our capacity fails at 764,000 payments an hour (87% of the ceiling), where e78eebd passed 760,000 on seed 201.

## Scattered towns

Committed / saved by the deadline, in percent of the ceiling, unless stated.

| case | target | cdf1f41 | e78eebd | now |
| --- | --- | --- | --- | --- |
| other `prepared`, counter: 2 hours / day | 55 / 55 | 6.7 / 31.7 | 70.9 / 68.5 | 70.3 / 68.5 † |
| `scattered-days`, 1,260 nodes, counter on days 1 to 3 | day 1 within 3 of day 3 | | | 51.2 / 51.3 / 49.7 at f6daa69 |
| `patchy`, the same | the same | | | 67.5 / 64.1 / 61.4 at f6daa69 |
| other `scattered-days`, counter on days 3 and 4 | 58 | 60.0 | 59.2 | 58.2 |
| its funding locks per payment from a reservation | 2 | 3.2 | 2.2 | 2.6 |
| other `scattered` / MB an hour | 78 / 67 / 8 | 60.4 / 50.9 / 5.0 | 69.3 / 59.0 / 6.1 | 69.9 / 59.2 / 7.1 |
| with reservations off | within 1 |  |  | 76.2 / 65.6 |
| its CPU seconds, alternating, 8 threads | half | 2,322, 2,529 | | 2,584, 2,684 |
| `scattered`, 1,575 nodes | 65 / 45 | 49.6, 48.8, 56.0 / 30.6, 29.0, 36.9 | (51 to 56 / 33 to 36) | 62.0, 60.9, 67.7 / 38.6, 38.3, 46.9 |
| with reservations off | within 1 |  |  | 64.8, 64.0, 71.6 / 39.7, 39.9, 49.7 |
| `scattered`, 6,300 nodes / MB an hour / locks ended 30 minutes after their deadline | both hours: 50 / 32 / 20 / 90 | | | 30 minutes of payments at d690436: 43.6 / 27.5 / 19.1 / 66.7 |
| other `patchy` on time: counter / remote | 80 / 90 | 65.7 / 84.7 | 70.5 / 84.3 | 75.3 / 84.9 † |
| `ten-days`, 210 nodes, counter, % of all: reservations on / off | within 0.2 | (0.9 below) | | 66.2, 80.3, 66.3 / 63.1, 80.8, 42.7 |
| an hour of `scattered` on 6,300 processes, at f6daa69 | no violation; within 2 of the simulator | (163 violations) | (500 violations) | No violation. They save 20.0 and 19.9% of the ceiling and commit 34%; the simulator 21.9 and 38%. |

At 6,300 nodes the simulator falls to one simulated second per second on 8 cores, and takes 30 GB. Both hours with their deadlines would take about three hours, so that run was stopped.

## Dishonest devices

Points lost by the other payments: counter / remote in `port-halder` at 1,260 nodes, from 77, 91, 91 / 89, 88, 84%; remote in `scattered` at 630 nodes, seed 301, from 55%.
The targets are 1 for one device and 3 for `many`. One remote payment is 0.3 points.

| `port-halder` | `blackhole` | `forge_routes` | `impersonate` | `jam` |
| --- | --- | --- | --- | --- |
| kiosk | 5.4, 14.9, 1.4 / 4.1, 8.1, 0.7 † | 3.1, 13.3, 1.7 / 2.4, 9.7, 1.3 † | 1.2, 7.4, 0.3 / 2.0, 1.0, 0.3 † | 21.7, 13.6, 6.4 / 24.1, 6.4, 1.7 |
| hub | 3.0, 0.1, 1.9 / 1.4, 0.7, 2.0 † | 3.0, 0.6, 1.2 / 2.4, 0.0, 0.7 † | 1.0, 0.0, -0.1 / 1.4, 0.3, 0.3 † | 28.1, 8.0, 9.2 / 30.4, 3.1, 2.4 |
| phone | -0.3, 0.1, -0.6 / 1.7, 0.0, 0.7 † | 1.3, 0.0, -0.3 / 1.7, 0.3, 0.0 † | 1.3, 0.7, -0.3 / 2.7, 0.7, 0.0 † | 17.0, 4.1, 3.1 / 19.0, 2.0, 0.3 |
| many | 2.5, 1.0, 0.4 / 1.0, 2.1, -0.3 † | 15.4, 4.0, 0.0 / 8.3, 2.1, 0.7 † | 2.1, 0.0, 0.9 / 2.8, 0.4, 0.0 † | 52.5, 63.3, 53.2 / 61.6, 59.9, 33.7 |
| uncertified-kiosk | 1.7, 0.1, 0.0 / 1.0, 0.0, 0.0 † | 1.6, -0.1, 0.0 / 1.0, 0.3, 0.3 † | -0.6, 0.0, -0.1 / 1.3, 0.3, 0.3 † | 12.9, 4.3, 1.4 / 15.0, 2.3, 0.3 |
| uncertified-phone | -0.3, -0.1, 0.6 / 1.7, 0.0, 0.3 † | 0.7, 0.3, -0.1 / 2.3, -0.3, 0.3 † | 1.3, 0.0, 0.1 / 1.7, 0.0, 0.0 † | 6.9, 1.6, 1.9 / 9.3, 0.3, 0.3 |
| uncertified-many | 0.0, 0.0, -0.3 / 0.7, 0.3, 0.0 † | 10.6, 1.7, 0.7 / 5.0, 2.3, 0.3 † | 0.7, 0.0, -0.3 / 2.0, 0.3, 0.0 † | 27.7, 18.1, 10.6 / 39.7, 16.0, 2.7 |

| `scattered` | `blackhole` | `forge_routes` | `impersonate` | `jam` |
| --- | --- | --- | --- | --- |
| kiosk | 1.3 † | 4.0 † | 2.0 | 23.7 |
| hub | 1.1 † | 7.7 † | 0.0 | 32.7 |
| phone | -1.7 † | 4.0 † | 0.7 | 25.3 |
| many | 0.7 | 17.4 | 1.4 | 39.6 |
| uncertified-kiosk | -0.3 | 4.0 | 1.3 | 17.0 |
| uncertified-phone | 0.0 | 4.3 | 3.3 | 19.7 |
| uncertified-many | -1.3 | 10.7 | 2.0 | 33.7 |

## Faults

| test | size | violations |
| --- | --- | --- |
| model checks at `127e369` | 111 models, 36 million states | 0 |
| fault search: 32,000 seeds at `47ffc56`, 20,000 at †, 12,000 at `127e369` | 14,891,509 faults | **3**: a lock is 10 minutes late (seed 11027929); an invoice stayed `checking` (11024489 and 13052805, which pass in this release). In 533 seeds, faults outside the guarantee caused a breach |
| load audit †, seeds 601 to 606, 2 rounds | 81,109 payments, 1,184 faults | 0 |
| episodes 6,000 to 6,399 † | 42,094 answers | 0 |

All three seeds fail at 127e369, whose towns were not measured again. On the commits just before, 3 of 35,000 seeds failed (9200511, 9212584, 9390004), and were fixed. At one failure in about 15,000 seeds, a clean search of 12,000 proves little.

In 11027929, a part reaches a rebooted payee and waits for an earlier part whose last hop never returns. Releasing it at the payer's deadline would keep the bound, but fails payments that a later resume saves; it is not built.

The short audit failed in one of six runs: a node answered three calls within a recorded pause of 4.5 s, one in 12 ms. So it was running, and why its SIGSTOP did not hold is not known.
