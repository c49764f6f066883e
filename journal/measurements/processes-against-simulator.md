# Real processes against the simulator, with a worker's power loss

[The last run of 6,300 processes](where-the-time-goes.md#with-hubs-idle-phones-and-leaves) was 4.4 points below the simulator, started 328,000 reservations against 188,000,
and had 33 late exchanges at the start of its drain. This entry prepares the next one on smaller towns.

All runs here shared 32 cores with other work, at a load of 50 to 300. The emulator's median lag was 3 to 7 ms. Each figure is one run, and 130 payments resolve 0.8 points.

## What the runner did differently

| difference | change | effect |
| --- | --- | --- |
| It froze a suspended phone without reporting the screen, so the phone relayed whenever it was awake. | Both runners build the report with `AppState`. | See the next table. |
| The nodes get their links 4 ms apart, and each wallet prepared as soon as it had one. At 6,300 nodes, the first ones prepared 25 s before the last payees could be reached. | Wallets prepare after the last node has joined, in the same order. | Not measured: at 315 nodes the joins take 1.3 s. |
| With `--until`, a fault's record outlasted the storm, which excused its node in the drain. | The record ends with the storm, as in the simulator. | The check is stricter. |

`storm --seed 301 --node-count 315 --pre-storm-s 120`, cut to 600 s of the peak:

| | counter payments on time, % | median and p99 of the receipt, s | reservations started | paid by a voucher; by a hub |
| --- | --- | --- | --- | --- |
| simulator | 92.3 | 0.36, 4.8 | 5,474 | 49; 25 |
| simulator, `--seed 2` | 90.8 | | 5,521 | 46; 19 |
| processes, frozen only | 89.2 | 0.76, 11.4 | 5,198 | 45; 23 |
| processes, with the screen | 90.0 | 0.81, 6.1 | 4,308 | 46; 23 |

The gain at the counter is within the noise. Remote payments rose from 28.9% to the simulator's 33.3%. No run broke a promise.

**The guess that the screen explains the reservations was wrong.** All but 20 of the simulator's start before the storm, when no phone sleeps. At this size the processes start no more than the simulator,
and fewer when they lack CPU. The joins and the different commits remain as explanations of the 328,000.

**The rest of the gap.** Five payments differ between the first and the last row. Four were on time only in the simulator, by a voucher or a hub, and one only on processes, by a hub.
Every step on processes took about twice as long, also the first attempt (0.11 against 0.05 s), which needs no radio. No difference in the daemon was found.

**A preparation needs CPU before the storm.** 630 processes of a debug build, at a load of up to 665, still started 43 reservations a second when their 180 s ended. They had 69.0% of 87 payments on time, and the simulator 78.2%.
The simulator had paid seven of the eight that differ by a voucher or a hub.

## A worker's power loss

315 nodes on six workers, with `--seed 302 --payments-per-hour 4000`, for 420 s. One worker got SIGKILL, which keeps unsynced writes, and its 52 nodes were off from 151.7 until at most 212.7 s.
`replay_power_loss.py` gave the simulator the same reboots, and `compare_periods.py` printed the figures. The drain and the close took 118 s, and all promises held.

| period | payments | on time, %: simulator, processes | median, s | p99, s |
| --- | --- | --- | --- | --- |
| before | 77 | 93.5, 94.8 | 0.46, 0.98 | 5.1, 4.8 |
| during | 53 | 20.8, 20.8 | 0.42, 0.77 | 3.0, 3.6 |
| the next 60 s | 51 | 92.2, 94.1 | 0.57, 1.19 | 5.1, 3.8 |
| later | 123 | 90.2, 86.2 | 0.52, 0.90 | 5.5, 9.7 |
| all | 304 | 79.3, 78.3 | 0.49, 0.98 | 5.1, 6.6 |

## The drain of a large town

At 315 nodes the drain started 1,700 contacts, at times only 20 a second, because the emulator's lag always looked like saturation. A town of 6,300 would need 34,000, and up to half an hour.
The changes were not measured one by one, and none at full size.

| cause | change |
| --- | --- |
| The first contacts started while every sleeping phone woke and every flat one booted. That is the likely cause of the 33 late exchanges. | Every node must first answer a request, and the first batch also waits for capacity. |
| Automatic reservations stayed on until all channels had contacts, and for good in a wallet with none open. | That first request turns them off. |
| All reservations closed at once, each with a contact. | They close for 32 nodes at a time, and one pass starts about 2,000 contacts at most. |
| A batch waited for up to 5 s. | All waits together are limited to 60 s plus 0.4 s a batch. |
| Each saved remote payment prolonged the drain by 30 s. | It does so only for 120 s. |
| A vendor's reservations closed one commit after another. In the town of 630, a batch of nodes took about 4 s. | A node gets up to 32 requests at once. |
| That run then lost its results: the starved replicas had no leader when the coordinator read the payouts. | The read is repeated for up to 5 minutes. |

**Tests.** `tests/cluster/main.rs` covers the screen, the switch and the fault's record. The limits of the drain and the repeated read have no test.

## 6,300 processes

The question for several machines: do all promises hold when a whole machine loses power and its unsynced writes in the peak, and does the simulator predict the cost? One machine cannot lose only a part of its power.
The commit is 7a291a8f. The run took 26 minutes, of which the drain took 4, and ended by itself.

6,300 processes on six machines with 8 cores ran 15 minutes of the storm's peak, with a seventh machine for the emulated radio and the ledger.
One machine lost power after 272 s, and its 1,050 nodes were back 84 s later. The simulator got the same reboots. Both runs kept all five promises.

```sh
meshpay scenario generate storm --seed 301 --duration-s 4500 --pre-storm-s 300 --out town
lab/scripts/cut_scenario.py town 3600 4500 peak
meshpay cluster run peak --out real --worker ...
lab/scripts/replay_power_loss.py peak real/history.jsonl faulty && meshpay sim faulty --out simulated
lab/scripts/compare_periods.py peak real simulated --fault 271.5 355.9
```

Each cell has the processes first, and then the simulator. Times are until the payer holds the receipt, of the saved payments.

| period | counter payments | on time, % | median, s | slowest 1%, s |
| --- | --- | --- | --- | --- |
| before the power loss | 1,006 | 83.3; 84.7 | 1.01; 0.66 | 7.9; 6.3 |
| during it | 326 | 38.0; 46.0 | 1.03; 0.68 | 14.2; 12.4 |
| the next 60 s | 237 | 76.4; 78.5 | 1.22; 0.70 | 8.0; 10.6 |
| later | 1,931 | 83.9; 84.6 | 1.00; 0.70 | 6.2; 5.4 |
| all | 3,500 | **78.9; 80.6** | 1.01; 0.69 | 8.5; 6.3 |

**No promise was broken,** in 10.6 million checks. The 33 late exchanges of the last run did not return. The processes started 160,000 reservations and the simulator 141,000, against 328,000 and 188,000 then.

| in the peak | processes | simulator |
| --- | --- | --- |
| counter payments on time, % | 78.9 | 80.6 |
| the same before the power loss, and from 60 s after it | 83.3, 83.9 | 84.7, 84.6 |
| median of a payment from a reservation, s | 0.148 | 0.108 |
| computing: share of a worker's cores, of which three quarters in the kernel | 16 to 24% | |
| taken by the workers' hosts | 2 to 29% | |
| the emulator's lag of a frame: median, 99th percentile | 5 ms, 44 ms | |

**The gap outside the fault is 1 point,** against 4.4 in the last run. There, 72 payments were on time only in the simulator, and 42 only on processes. 37 of the 72 were saved, but late.
The median route crosses about 26 links in sequence, so the emulator's lag explains about 0.13 s of the median's 0.32 s. The rest is presumably computation, disks and the hosts, which the simulator gives no time.

**During the fault the gap is 8 points,** but only 2.2 in the share that was saved at all. So most of it is delay: the report classes 40 late payments as `queueing`, and none in the simulator.
The restarting machine started 1,050 processes at once, and had 3% idle time at its worst. We take that to be the cause, and did not trace it.

**A sixth of the nodes takes half of the payments with it,** in both runs, since a payment needs its two ends and every relay. The share was back within 7 points in the first minute after the restart, and fully after it.

That guess was wrong, as the next section shows. The class `queueing` was no evidence: the report judges a run by the scenario's faults, so it takes a killed worker's nodes to be running.

## 3,150 processes on one machine

A virtual machine with 32 AMD EPYC cores and one disk ran nothing else. Six workers had 4 cores each, which is the 131 nodes a core of the run above. The payments come at about twice the preset's rate, for a larger sample.
6,300 processes were not run.

```sh
meshpay scenario generate storm --seed 301 --node-count 3150 --duration-s 4500 --pre-storm-s 170 --payments-per-hour 22000 --out town
lab/scripts/cut_scenario.py town 3600 3810 peak
lab/scripts/compare_power_loss.py meshpay peak out --fault 70 130 --worker-core-count 4 --threads 20
```

Each cell has the processes first, and then the simulator at the same commit. Each row is one run, and every run kept all five promises.

| nodes | commit | counter payments | on time, % | the same in the outage | median, s | slowest 1%, s |
| --- | --- | --- | --- | --- | --- | --- |
| 1,575 | dc59e450 | 687 | 67.4; 69.1 | 30.0; 36.2 | 0.75; 0.67 | 8.1; 9.0 |
| 1,575 | 2e13f257: [send times](../decisions/emulator-send-times.md), [renamed marker](../decisions/renamed-copy-marker.md) | 687 | 68.6; 69.6 | 34.4; 38.1 | 0.72; 0.68 | 7.5; 8.9 |
| 3,150 | 8648d956: the same | 845 | 64.9; 68.9 | 32.3; 42.7 | 0.74; 0.63 | 11.2; 7.5 |
| 3,150 | fc5618d2: and [one time of preparation](../bugs/staggered-preparation.md) | 845 | 68.6; 68.6 | **41.1; 40.7** | **0.69; 0.65** | **11.1; 7.9** |

The two towns of 1,575 (`--seed 303`, 90 s before the storm, 16,000 payments an hour, 240 s) ran side by side on 16 cores each. Their preparation saturated the machine until time 0, and they sent 23 to 28% more bytes than the simulator.
With time to finish it, the last run sent 1% more.

So the outage meets its target of 2 points, and the median, at 1.06 times, that of 1.15. **The slowest 1% misses it, at 1.40 times.** That percentile is the seventh slowest of 600 payments. It was 0.84 to 1.49 times in these four runs,
and ranges from 7.8 to 11.9 s among four [variants](../bugs/staggered-preparation.md) of one simulation. These samples cannot tell a gap from chance. The 90th percentile is 1.09 times the simulator's.

### Where the time goes

The last run. Three figures in a cell are the median, the 90th and the 99th percentile. The outage lasts for 63 of the 210 s.

| | limit | simulator | 3,150 processes |
| --- | --- | --- | --- |
| **on time, %** | 74.6, by the routing bound without the outage | 68.6 | 68.6 |
| seconds from the offer, of the saved payments, until: | | | |
| the first attempt starts | | 0.05, 0.09, 0.9 | 0.05, 0.09, 1.4 |
| the attempt starts that is later committed | | 0.05, 0.18, 5.6 | 0.05, 0.25, 6.4 |
| the vendor accepts | | 0.44, 1.7, 7.2 | 0.49, 2.0, 9.9 |
| the vendor has the secret | | 0.49, 1.8, 7.2 | 0.54, 2.0, 10.0 |
| the vendor shows "paid" | | 0.61, 2.2, 7.9 | 0.66, 2.4, 10.1 |
| **the payer holds the receipt**; the last one | median 0.69, by routes alone | 0.64, 2.2, 7.7; 13.4 | 0.68, 2.4, 10.1; 16.3 |
| the same, by a voucher | 0.082 | | 0.096 |
| computing: share of the 32 cores, over half of it in the kernel | | | 5 to 13%; 18% in the restart |
| on disk: share of the time in which the disk was busy | | | 2 to 10%; 19% in the restart. Cores waited 0.2% at most |
| sending: share of the mean link's rate | | 2.7% | 2.8% |
| taken by the machine's host | | | under 1% |
| the emulator's lag of a frame: median, 99th percentile | | | 2.4 ms, 4.6 ms |

The phases are those of `report.json`; the table above it has those of `compare_periods.py`, which differ a little in the tail. The devices wait for the radio, and the slowest payments mostly for an attempt that succeeds.
Of the simulator's 265 late payments, 213 had no live path or an end without power, 27 locked toward a node out of reach, 11 found no route, 6 waited in a queue, 5 lacked funds, and 3 had other causes.

### One link

[A patch](frame-trace.patch) for 2e13f257 traced the second run. The figures are milliseconds, before the outage.

| step | median | 90th, 99th percentile | in the simulator |
| --- | --- | --- | --- |
| from a node's send to the next node's receipt, beyond airtime and latency | 2.2 | 15, 29 | only the link's queue, which these figures include |
| from that receipt to the node's next send | 0.05 | 0.16, 0.6 | 0 |
| a commit, with both thread hand-offs | 0.76 | 1.5, 8.8; in the 20 s from the restart 3.9, 110 | 5 |
| a timer's lateness | 0.66 | 1.0, 6.8 | 0 |

**So the node's part is far below the emulator's,** as long as the disk keeps up. On a shared machine with a busy disk, the median commit took 3.7 to 9.5 ms.

- **System calls.** 60 nodes of dc59e450 made 28,500 `recvfrom`, 17,900 `epoll_wait`, 5,500 `sendto`, 5,500 `timerfd_settime` and 700 syncs in 10 s. The marker took about half of those syncs. The profile is flat but for context switches, at 18%.
- **A boot** after a kill takes 15 to 21 ms of CPU, 1,200 page faults and 13 syncs, of which 8 open the store. 525 nodes restarted in 3 to 5 s. It was left as it is.
- **A wrong guess:** that a busy node times frames out while their acknowledgements wait in its socket. The patch also reads the socket before a late timer. That cancelled 7 of 294,000 timeouts, and 35 of 58,000 on a saturated machine, so it was not kept.

### How the runners still differ in a power loss

| | simulator | cluster |
| --- | --- | --- |
| unsynced writes | lost | kept by SIGKILL, unless the machine loses power |
| a boot | takes no time | starts at its `restart` record, 16 at a time on a worker, and takes about 0.1 s then |
| causes of late payments | know every reboot | ignore a killed worker, so its payments count as `other`, `queueing` or `no_channel_path` |
| an invoice of a vendor on the lost machine | fails as `node_down` | fails as `unreachable` |
