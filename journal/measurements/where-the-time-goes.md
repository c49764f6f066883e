# Where the time of a counter payment goes

The main job at full size: the first 15 minutes of the morning peak of `storm`, with 6,300 devices and 3,500 counter payments.
The question for more than one machine was whether real processes spend their time as the simulator says. The simulator gives computation no time, so only they can show whether processors or disks matter.

```sh
meshpay scenario generate storm --seed 301 --duration-s 4500 --out town
lab/scripts/cut_scenario.py town 3600 4500 peak
meshpay sim peak --out simulated --skip-drain
meshpay cluster run peak --out real --worker ...   # with lab/scripts/machine_time.py on each machine
```

The real processes ran on six virtual machines with 8 AMD EPYC cores each, and a seventh for the radio emulator and the ledger. Each column is one run, on the channels as given.
`payments.counter.phases` in `report.json` has the steps. Three figures in a cell are the median, the 90th and the 99th percentile.

## Before hubs (ede9ec83)

| | limit | simulator | 6,300 processes |
| --- | --- | --- | --- |
| **on time, %** | 93.8 | 71.0 | 69.9 |
| seconds from the offer, of the saved payments, until: | | | |
| the first attempt starts | | 0.05, 0.13, 5.5 | 0.06, 0.16, 5.6 |
| the attempt starts that is later committed | | 0.05, 1.3, 5.9 | 0.06, 1.7, 6.3 |
| the vendor accepts | | 0.33, 2.0, 7.0 | 0.44, 2.8, 8.4 |
| the vendor has the secret | | 0.39, 2.0, 7.0 | 0.50, 2.9, 8.4 |
| the vendor shows "paid" | | 0.49, 2.3, 7.5 | 0.62, 3.1, 8.9 |
| **the payer holds the receipt**; the last one | | 0.51, 2.3, 7.5; 17.3 | 0.65, 3.1, 9.0; 18.6 |
| the same, by a voucher (42% of them) | 0.082 | 0.11, 0.14, 0.19 | 0.13, 0.18, 0.26 |
| the same, by a route (58%) | median 0.75 | 0.88, 4.0, 10.7 | 1.10, 4.9, 12.0 |
| computing: share of the six machines' cores | | | 19%, of which two thirds in the kernel |
| on disk: share of the time in which a machine's disk was busy | | | 1.7%; cores waited for it 0.1% |
| sending: share of the mean link's rate | | 2.1% | 3.0% |
| of those bytes, payments | | 15% | 18% |
| taken by the machines' host | | | 2 to 9% |

**The limits.** 217 payments have an end whose battery is flat, which leaves 93.8%. A router that knew every contact and had no reservations could finish 73.1%.
The times are [rooflines](../../docs/reference/scenarios.md#bound-ceiling-and-roofline): latency, serialization and commits on idle links. The median route crosses 26 radio links in sequence.
The routes' roofline is of a sample of all counter payments, so it is not of exactly the same ones.

**The devices wait.** A device uses 0.14% of a core, and its links are 97% idle. The typical payment is within 1.6 times its limit, so faster code, disks or links would add next to nothing to the main number.

**Why the last ones were last.** Of the 1,054 late payments on real processes:

| payments | what they waited for |
| --- | --- |
| 551 | A relay that was asleep, flat or out of radio reach. No path of channels had all its nodes in reach within 5 s. |
| 217 | Nothing: the payer or the vendor had no power. |
| 145 | A route. One existed, but the search did not find it in time. |
| 94 | A lock toward a node that the radio did not reach, although another route was live. |
| 41 | Funds in a channel. |
| 6 | A queue, or a phone's old address. |

The tail from the 90th percentile on is the same: most of it passes before the successful attempt even starts.
So the fix is coordination, not less work: a payment must need fewer nodes to be in reach. That is what hubs do. The run kept all five promises.

The processes were 1.1 points below the simulator. The emulator added 4 ms to the median frame, and 19 ms at the 99th percentile, which over 26 links is about half of the routes' extra 0.22 s.
They also sent 46% more bytes; that was not traced.

## With hubs, idle phones and leaves

The same peak on the same kind of machines. The simulator ran 9f7c80d5, and the processes the later 6baa4b10, whose policy reserves more. The changes were measured together here; their own entries have each one's gain in smaller towns.

| | limit | simulator | 6,300 processes |
| --- | --- | --- | --- |
| **on time, %** | 93.8 | 81.8 | 77.4 |
| seconds from the offer, of the saved payments, until: | | | |
| the first attempt starts | | 0.05, 0.10, 2.8 | 0.08, 0.18, 3.0 |
| the attempt starts that is later committed | | 0.05, 0.10, 4.2 | 0.08, 0.50, 6.8 |
| the vendor accepts | | 0.53, 1.4, 5.5 | 0.68, 2.1, 8.4 |
| the vendor has the secret | | 0.59, 1.5, 5.6 | 0.76, 2.1, 8.4 |
| the vendor shows "paid" | | 0.70, 1.7, 6.2 | 0.90, 2.5, 8.9 |
| **the payer holds the receipt**; the last one | | 0.72, 1.7, 6.1; 12.1 | 0.94, 2.5, 8.9; 13.9 |
| the same, by a voucher (27% of the processes') | 0.082 | 0.11, 0.14, 0.20 | 0.16, 0.23, 0.35 |
| the same, through a hub (17%) | | 1.05, 3.1, 8.6 | 1.35, 4.9, 10.3 |
| the same, by a route (56%) | median 0.75 | 0.86, 1.7, 5.3 | 1.15, 3.0, 8.8 |
| computing: share of the six machines' cores | | | 28%, of which two thirds in the kernel |
| on disk: share of the time in which a machine's disk was busy | | | 6.3%; cores waited for it 0.4% |
| sending: share of the mean link's rate | | 2.7% | 5.4% |
| taken by the machines' host | | | 12 to 30% |

Of the 792 late payments on real processes, 376 needed a relay that was out of reach, 217 had an end without power, 114 locked toward a node that the radio did not reach, 58 found no route, 21 lacked funds, and 6 waited in a queue.

**The processes are 4.4 points below the simulator,** against 1.1 before. Half of that gap is locks toward unreachable nodes, 114 against 25. It was not traced. The commits differ, the hosts were busier,
and the cluster only stops a suspended process, while the simulator also reports the screen, which makes the phone a leaf.

**The run on real processes broke promise 3, 33 times.** All are late exchanges within 3.3 s of the drain, at two kiosks on one machine. That machine then had no idle time, and its host took 46% of it. The other four promises held.
The drain also did not end until automatic reservations were switched off by hand; the cluster now does that.

**Preparation is wasteful.** The wallets started 328,000 reservations on real processes and 188,000 in the simulator, against 89,000 before. In smaller towns most of them are refused.

## What stands in the way

- **On day 1, reach.** Over the whole first day at full size (9f7c80d5), 3,754 of 21,000 counter payments are late: 881 have an end without power, and 2,221 more have no live path of channels, and no reservation or hub paid them in time. Only 242 lack funds.
- **From day 3 on, funds.** At 315 nodes the payments that are late for lack of funds grow from 11 of 1,050 on day 1 to 330 on day 10. A replay on shortest paths with a perfect radio funds only 56% on day 10.
  So with these channels the target needs refills or planned channels, and no faster code. A [replay by maximum flow](../decisions/funds-on-late-days.md) confirms that limit.
- **The simulator.** That day took 37 minutes on 16 threads, of which 6.6 computed on average. [Long computations at kiosks](../decisions/parallel-simulator.md#where-the-time-goes) hold up the others.
- **A city's reboot.** At 25,000 nodes (8a74f148), after all kiosks rebooted with stored maps, 17, 27, 38, 51, 53, 62, 77 and 82% were on time in periods of 15 s. [One cause](../bugs/bindings-after-a-boot-of-the-town.md) was fixed afterwards, and the run was not repeated.

## The later days at full size

The question for a separate machine of 32 cores: does a town of 6,300 nodes decline like the one of 315, on given and on planned channels, and do time and memory stay level over days?

Both towns ran side by side on 15 threads each, at b75426a1, for 69 minutes (`storm --seed 301`, `sim --seed 1 --history none`). Neither reached its drain, so no promise was checked.

| | given | planned |
| --- | --- | --- |
| counter payments on time, days 1 and 2, % | 82.3, 78.7 | 92.9, 91.0 |
| the same at 315 nodes (57d1a49e; 2483ce23) | 83.1, 76.1 | 94.4, 89.8 |
| of the affordable ones | 82.5, 79.3 | 93.2, 92.4 |
| minutes for day 1 with the preparation, and for day 2 | 34, 31 | 24, 21 |
| resident memory after 5 and 67 minutes, GB | 5.3, 6.3 | 4.3, 5.5 |

So the first two days at full size follow the small town within 3 points. Memory grows by about half a gigabyte a day. Time is the obstacle: at these rates ten given days take over 5 hours, not the 3 to 3.5 that
short runs had suggested. The planned town had done only half of day 3 after 22 minutes; that was not traced.

## The first day, with hubs first

`sim --until 54060 --skip-drain --threads 24` on the same town at ad2c81d0, one run. The steps are of the saved counter payments: median, 90th and 99th percentile.

| | 9f7c80d5 | ad2c81d0 |
| --- | --- | --- |
| **on time, %**; the limit is 95.8 | 82.1 | **85.4** |
| late payments with an end without power | 881 | 881 |
| with no live path, and no reservation or hub in time | 2,221 | 1,618 |
| for lack of funds | 242 | 239 |
| for other causes | 410 | 322 |
| seconds until the committed attempt starts | | 0.05, 0.10, 3.6 |
| until the vendor accepts | | 0.55, 1.2, 5.1 |
| until the payer holds the receipt; the roofline's median is 0.74 | | 0.75, 1.5, 5.4 |
| minutes of real time, and threads | 37 on 16 | 19 on 24 |

Reach still costs the most, 7.7 points. [The loss budget](../decisions/hubs-first.md) names vendors that are cut off from all their channel peers.

## More days at full size

The question for a separate machine: from day 3 on, when funds run out, does the town of 6,300 nodes follow the small town, or its own replay by maximum flow, which lies 10 points higher?
The local machine cannot spare the cores for the hours that this takes.

**The run did not answer it.** `storm --seed 301` at 7b0c8685 ran for 150 minutes on 8 threads, in about 6 GB, and was stopped an hour of simulated time before it would have written day 3.
Days 1 and 2 had 85.4 and 80.8% on time, or 85.6 and 81.2% of the affordable payments. The small town has 86.7 and 80.5%. The days took about 43, 50 and 58 minutes, so ten would take over 8 hours on such a machine.

At 7a291a8f, day 1 ran with its drain on the given and on the planned channels, and both kept all five promises. [Performance](../../docs/performance.md#the-storm) has the figures.

## After the fixes that followed 0.5

The commands at the top, at dc59e450, with `--seed 1`. One run in the simulator, which checked no promise.

| | limit | simulator |
| --- | --- | --- |
| **on time, %** | 93.8 | 84.3 |
| seconds from the offer, of the saved payments, until: | | |
| the first attempt starts | | 0.05, 0.09, 2.3 |
| the attempt starts that is later committed | | 0.05, 0.10, 3.7 |
| the vendor accepts | | 0.48, 1.2, 4.9 |
| the vendor shows "paid" | | 0.65, 1.4, 5.5 |
| **the payer holds the receipt**; the last one | median 0.75 by a route | 0.67, 1.4, 5.3; 18.5 |
| the same, by a voucher (30% of them) | 0.082 | 0.11, 0.14, 0.19 |
| bytes of payments, of all radio bytes | | 22% |
| reservations started | | 138,402 |

**The payments still wait for nodes.** Of the 550 late ones, 217 have an end without power, 256 have no live path of channels, 37 found no route, 23 locked toward a node out of reach, 14 lacked funds and 3 waited in a queue.

**The simulator's own time,** for the whole `storm --seed 301` on 16 threads of an otherwise idle half of a machine with 32 AMD EPYC cores:

| seconds of real time | preparation | hour 1 | peak hour | hour 3 | the other 12 hours of trade | the night of 9 hours | day |
| --- | --- | --- | --- | --- | --- | --- | --- |
| what 2 hours for ten days allow | | | | | | | 720 |
| given channels, day 1 | 120 | 27 | 124 | 52 | 606 | 332 | 1,141 |
| planned channels, day 1 | 180 | 29 | 106 | 37 | 444 | 248 | 864 |

- Seven of the 16 threads compute by day, and six by night. The others wait for a neighboring cell.
- Weighting each sample by the inverse of the threads that were busy with it gives nearly the same profile as not weighting it. So by day no single long computation dominates, and the lever is less work of every kind.
- **A night without a new payment costs three quarters as much a second as the day.** About a sixth of its work is remote payments that search and probe again every few seconds for a day, and more than half is the relaying of packets.

## After the work on speed

The same peak at b39e4022. [Real processes](processes-against-simulator.md#3150-processes-on-one-machine) and [the simulator's own time](ten-days-at-full-size.md#time) have their own tables.

| | limit | dc59e450 | b39e4022 |
| --- | --- | --- | --- |
| **on time, %** | 93.8 | 84.3 | 84.5 |
| seconds until the attempt starts that is later committed | | 0.05, 0.10, 3.7 | 0.05, 0.10, 4.0 |
| until the vendor accepts | | 0.48, 1.2, 4.9 | 0.47, 1.2, 5.0 |
| **until the payer holds the receipt**; the last one | median 0.75 by a route | 0.67, 1.4, 5.3; 18.5 | 0.67, 1.4, 5.5; 18.4 |
| late: an end without power; no live path of channels | | 217; 256 | 217; 250 |
| late: no route found; a lock toward a node out of reach; funds; a queue | | 37; 23; 14; 3 | 27; 28; 15; 6 |
| frames, with the preparation, millions | | 23.2 | 17.8 |
| reservations started | | 138,402 | 127,067 |

**The storm's share did not move.** Six of seven late payments have no live path or an end without power, and [no plan of reservations](limits-of-reach.md#the-storm) wins more than 0.2 points of them.
