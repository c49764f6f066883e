# Release 0.5 against 0.4 and the first working commit

The final product is 7a291a8f, release 0.4 is 79fe7d01, and the [first working commit](first-working-commit.md) is a97a1bb.

- **Counter payments:** against 0.4, the three prepared presets gain 6.5 to 12.2 points, and `lossy` gains 1.3. The other towns change by less than 0.5.
- **Remote payments:** crowded `bluetooth` **loses 3.7 points**, and `burst` 0.7. `storm` gains 12.7, and the prepared `port-halder` 4.7.
- **The simulator** is 2.2 times as fast as 0.4 with 6,300 nodes, for 1.5 times the CPU time. It is no faster than a97a1bb, and takes 3.8 times its CPU time.
- **Throughput** through one relay is unchanged, at 4.1 times LDK's.

Every simulation skipped the drain, so **none of these runs checks a promise**.

## Method

Two benchmarks ran, each on an idle machine with 32 AMD EPYC cores: 79fe7d01 against 7a291a8f, and a97a1bb against 7a291a8f. The two commits alternated three times, the older one first.
The three figures in a cell are the seeds 301, 302 and 303. There was no warm-up, no run failed or reached its timeout, and none is left out.
Shares are of all offered payments, with default settings, on the channels as given and without an uplink. CPU time is user plus system time, from `/usr/bin/time`.

The generator of 7a291a8f wrote each preset once per seed, for both commits:

```sh
cargo build --release && cargo build --release --manifest-path lab/ldk/Cargo.toml
generate="meshpay scenario generate --seed $SEED"
$generate port-halder --out full
$generate port-halder --node-count 1260 --duration-s 900 --past-purchases --out prepared
$generate port-halder --node-count 1260 --duration-s 900 --out unprepared
$generate bluetooth --node-count 1260 --duration-s 900 --crowded --past-purchases --out crowded
$generate storm --node-count 315 --duration-s 14400 --out storm
```

A run of the first benchmark has these three steps, and a run of the second only step 1:

```sh
# 1. Alone, with the commit's default thread count.
timeout 110 meshpay sim full --until 600 --seed $SEED --skip-drain --history none --out run
# 2. Alone.
timeout 90 lab/ldk/target/release/meshpay-ldk-bench throughput --windows 110 --out results
# 3. Eight towns concurrently, each to its end, on 32 threads in all.
timeout 215 meshpay sim $TOWN --threads $THREAD_COUNT --seed $SEED --skip-drain --history none --out run-$TOWN
```

## The simulator with 6,300 nodes

The first 600 s of `port-halder` offer 2,363, 2,368 and 2,401 counter payments, and 965, 1,048 and 1,006 remote ones. Real time includes loading the scenario and writing the report.
The last column has the ratio of the medians, or for shares the change of the mean.

| | 79fe7d01 | 7a291a8f | change |
| --- | --- | --- | --- |
| real time, s | 53.3, 53.0, 55.4 | 25.9, 23.7, 24.5 | 0.46 |
| CPU time, s | 473, 470, 487 | 750, 678, 701 | 1.48 |
| peak memory, GB | 2.03, 2.04, 2.04 | 2.20, 2.23, 2.20 | 1.08 |
| counter on time, % | 93.82, 93.71, 93.09 | 93.86, 93.88, 93.04 | +0.05 points |
| remote on time, % | 87.15, 88.55, 90.16 | 87.25, 88.74, 90.16 | +0.10 points |

| | a97a1bb | 7a291a8f | change |
| --- | --- | --- | --- |
| real time, s | 26.9, 27.5, 24.4 | 34.1, 27.5, 25.7 | 1.02 |
| CPU time, s | 210, 214, 192 | 968, 791, 742 | 3.78 |
| peak memory, GB | 1.04, 1.03, 1.03 | 2.21, 2.24, 2.22 | 2.15 |
| counter on time, % | 93.82, 94.34, 93.13 | 93.86, 93.88, 93.04 | -0.17 points |
| remote on time, % | 83.42, 86.26, 86.78 | 87.25, 88.74, 90.16 | +3.23 points |

Against 0.4, the three pairs give 2.06, 2.24 and 2.26 times the speed. **The target of 4 times is missed.**

a97a1bb has no onions and no authenticated mesh, so its nodes compute less for the same town. The CPU time of 7a291a8f includes [idle threads that poll](../decisions/simulator-regions.md#the-engine):
in the second benchmark, its nodes and links took 347, 317 and 299 s of it. During its run of 34.1 s, the virtual CPUs waited 21 s in all for the host, against at most 3.3 s in that benchmark's other runs.
Both benchmarks gave 7a291a8f the same shares, on separate machines.

## Throughput through one relay

Seven processes run on loopback with fsync, and each of three payers keeps 110 payments in flight. The command alternates the two systems three times for 5 s each, so a commit has nine runs of each.

| payments a second | the nine runs, in order | median | worst |
| --- | --- | --- | --- |
| meshpay at 79fe7d01 | 3,814, 4,018, 4,192; 3,641, 3,723, 3,748; 3,915, 3,927, 3,977 | 3,915 | 3,641 |
| LDK beside it | 993, 971, 984; 789, 819, 914; 980, 945, 878 | 945 | 789 |
| meshpay at 7a291a8f | 3,804, 3,767, 3,829; 4,146, 4,040, 3,802; 3,910, 4,131, 3,593 | 3,829 | 3,593 |
| LDK beside it | 917, 955, 916; 974, 942, 903; 970, 989, 869 | 942 | 869 |

The medians' ratio is 4.14 at 79fe7d01 and 4.06 at 7a291a8f. **The target of 5 times is missed.** The two commits differ by 2%, which is within either one's range.
A payment takes a median of 1.26 ms of CPU time at 79fe7d01 and 1.28 ms at 7a291a8f; LDK's takes 3.13 and 3.14 ms.
No payment of meshpay failed. LDK failed 10 and 2 payments in two of its runs beside 79fe7d01.

## Eight towns

`burst`, `outage`, `lossy` and `thin` are the second generator's, and are not in this repository. The seed changes only their keys, frame loss and node randomness.
A preset is another town with each seed, so compare its figures seed by seed.

| town | nodes | threads | counter; remote payments |
| --- | --- | --- | --- |
| `burst` | 1,890 | 7 | 3,526; 3,799 |
| `outage` | 1,890 | 7 | 2,948; 1,274 |
| `lossy` | 1,260 | 3 | 971; 418 |
| `thin` | 630 | 2 | 756; 327 |
| `port-halder`, prepared | 1,260 | 3 | 700; 300 |
| `port-halder`, unprepared | 1,260 | 2 | 700; 300 |
| `bluetooth`, crowded and prepared | 1,260 | 4 | 700; 300 |
| `storm`, prepared, four hours | 315 | 4 | 775; 334 to 341 |

| counter payments within 5 s, % | 79fe7d01 | 7a291a8f | change of the mean, points |
| --- | --- | --- | --- |
| `burst` | 87.24, 87.21, 86.50 | 87.29, 87.15, 87.18 | +0.22 |
| `outage` | 82.29, 81.72, 82.56 | 82.36, 82.87, 82.73 | +0.46 |
| `lossy` | 87.64, 87.85, 88.26 | 89.60, 88.57, 89.50 | +1.31 |
| `thin` | 80.16, 80.42, 80.42 | 79.89, 80.29, 80.69 | -0.04 |
| `port-halder`, prepared | 69.14, 83.14, 81.29 | 75.57, 90.86, 90.57 | +7.81 |
| `port-halder`, unprepared | 76.14, 91.00, 91.29 | 76.00, 90.86, 91.86 | +0.10 |
| `bluetooth`, crowded | 26.86, 33.86, 33.57 | 34.29, 38.00, 41.57 | +6.52 |
| `storm` | 64.13, 71.23, 66.32 | 73.94, 88.00, 76.39 | +12.22 |

| remote payments by their deadline, % | 79fe7d01 | 7a291a8f | change of the mean, points |
| --- | --- | --- | --- |
| `burst` | 57.67, 58.65, 57.44 | 57.28, 56.83, 57.41 | -0.75 |
| `outage` | 78.73, 78.96, 79.04 | 78.81, 79.36, 79.67 | +0.37 |
| `lossy` | 87.56, 87.56, 88.04 | 87.80, 88.52, 87.80 | +0.32 |
| `thin` | 86.54, 87.46, 88.07 | 87.46, 87.46, 87.16 | +0.00 |
| `port-halder`, prepared | 83.33, 83.33, 78.33 | 88.33, 86.33, 84.33 | +4.67 |
| `port-halder`, unprepared | 88.67, 87.33, 84.33 | 88.00, 87.00, 84.00 | -0.44 |
| `bluetooth`, crowded | 52.33, 67.33, 71.67 | 45.33, 63.67, 71.33 | -3.67 |
| `storm` | 52.69, 52.94, 58.06 | 64.67, 68.82, 68.33 | +12.71 |

Crowded `bluetooth` loses remote payments with every seed: 7.0, 3.7 and 0.3 points. The cause was not traced.

| target | mean at 7a291a8f | result |
| --- | --- | --- |
| `port-halder`, prepared: within 1 point of unprepared | 85.7 against 86.2 | met; seed 303 alone is 1.3 below |
| `bluetooth`, crowded: 65 | 38.0 | missed |
| `outage`: 86 | 82.7 | missed |
| `lossy`: 92 | 89.2 | missed |
| `burst`: 90 at the counter and 72 remote | 87.2 and 57.2 | both missed |

The eight towns shared the machine, so their times are rougher than those above.

| real time, s | 79fe7d01 | 7a291a8f | ratio of the medians |
| --- | --- | --- | --- |
| `burst` | 102.3, 87.9, 100.4 | 74.0, 74.4, 69.2 | 0.74 |
| `outage` | 92.4, 78.6, 93.6 | 69.0, 70.3, 66.5 | 0.75 |
| `lossy` | 51.8, 47.1, 51.3 | 64.3, 58.4, 55.4 | 1.14 |
| `thin` | 46.2, 43.4, 49.8 | 47.8, 51.3, 45.5 | 1.03 |
| `port-halder`, prepared | 72.3, 47.6, 54.6 | 57.6, 48.5, 43.5 | 0.89 |
| `port-halder`, unprepared | 38.5, 26.4, 27.7 | 40.4, 26.1, 22.9 | 0.94 |
| `bluetooth`, crowded | 68.1, 47.9, 53.4 | 73.4, 57.8, 53.3 | 1.08 |
| `storm` | 44.6, 44.9, 44.5 | 33.5, 32.7, 31.8 | 0.73 |

| CPU time, s | 79fe7d01 | 7a291a8f | ratio of the medians |
| --- | --- | --- | --- |
| `burst` | 654, 573, 642 | 511, 514, 476 | 0.80 |
| `outage` | 551, 480, 554 | 475, 483, 458 | 0.86 |
| `lossy` | 147, 135, 145 | 192, 174, 165 | 1.20 |
| `thin` | 89, 84, 96 | 95, 102, 91 | 1.06 |
| `port-halder`, prepared | 198, 129, 146 | 172, 144, 129 | 0.99 |
| `port-halder`, unprepared | 74, 50, 52 | 80, 52, 45 | 0.98 |
| `bluetooth`, crowded | 239, 168, 185 | 291, 229, 211 | 1.23 |
| `storm` | 139, 147, 137 | 132, 128, 126 | 0.92 |

The half-connected and scattered towns, and runs of several days, are not in this comparison.

## The storm at 7a291a8f

| `storm --seed 301`, `sim --until 54060`: day 1 | **as given** | planned |
| --- | --- | --- |
| **counter payments on time**, of 21,000 | **85.3%** | 93.2% |
| of the affordable ones | 85.5% | 93.5% |
| their limit: both ends have power | 95.8% | 95.8% |
| their median time | 0.83 s | 0.37 s |
| remote payments on time | 81.0% | 87.5% |
| estimated battery use a day of the median phone; of the worst | 3.8%; 11.6% | 3.8%; 11.6% |

`storm --seed 301 --node-count 315`, as given and then on planned channels:

| on time, % | day 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **counter** | 86.7 | 80.5 | 75.5 | 66.9 | 61.3 | 60.8 | 53.1 | 50.5 | 52.0 | 52.1 |
| of the affordable | 87.0 | 81.5 | 77.2 | 69.3 | 64.5 | 64.4 | 58.0 | 53.6 | 56.2 | 56.3 |
| remote | 88.8 | 83.1 | 83.5 | 80.2 | 73.1 | 69.7 | 66.0 | 71.0 | 68.5 | 60.7 |

| on time, % | day 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| counter | 94.5 | 90.2 | 92.0 | 87.1 | 87.0 | 83.1 | 75.5 | 74.6 | 74.2 | 75.2 |
| of the affordable | 94.8 | 92.9 | 96.0 | 94.9 | 96.6 | 94.7 | 92.1 | 93.9 | 93.6 | 95.5 |
| remote | 89.8 | 86.9 | 87.4 | 85.3 | 82.6 | 78.7 | 76.3 | 81.4 | 75.9 | 71.3 |
