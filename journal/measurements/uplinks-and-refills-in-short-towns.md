# The simulator's speed, and twelve short towns after uplinks and refills

Two benchmarks on an otherwise idle virtual machine with 32 AMD EPYC cores. Each ran two release builds alternately, three times each, with no warm-up.
The older commit generated the presets, and both commits read the same files. The changes between the commits were measured together.

- **The simulator is 1.7 times as fast as 0.4**, and uses nearly twice the CPU time. The target of 4 times is missed.
- **In six towns, no mean share fell by more than 0.3 points.** Single seeds lost up to 1.3 points at the counter, and 1.5 of the remote payments.
- **The other six towns have at most one pair of runs,** because most of their runs timed out. So no scattered or half-connected town was compared.
- **One violation, on the older commit.** Its cause was not traced.

## The simulator against 0.4

```sh
meshpay scenario generate port-halder --seed 301 --out town
meshpay sim town --until 600 --skip-drain --history none --out run
```

The town has 6,300 nodes, and each commit uses its default thread count.

| | 0.4 (79fe7d01) | 27e4f1cd | ratio of the medians |
| --- | --- | --- | --- |
| real time, s | 65.5, 54.3, 55.0 | 37.3, 29.4, 33.0 | 0.60 |
| before the storm | 13.4, 11.9, 11.1 | 6.6, 4.3, 4.5 | 0.38 |
| in the storm | 50.1, 40.9, 42.4 | 29.3, 23.6, 26.9 | 0.63 |
| CPU time, s | 565, 488, 491 | 1,070, 847, 956 | 1.95 |
| peak memory, GB | 2.0 | 2.2 | |
| counter payments on time, % of 2,363 | 93.82 | 93.86 | |
| remote payments on time, % of 965 | 87.15 | 87.15 | |

The three pairs give 1.76, 1.85 and 1.67 times the speed. The CPU time includes [idle threads that poll](../decisions/simulator-regions.md#the-engine).
The [earlier 1.4](../decisions/parallel-simulator.md#against-79fe7d01) included the drain and the history, so the step from 1.4 to 1.7 is not a measured gain.

## Twelve towns: 57d1a49e and 431cc388

Each repeat ran all towns with two seeds concurrently, on 32 threads in all, with a timeout of 195 s. The simulator seeds are 1 to 6, the same for both commits.

```sh
meshpay scenario generate PRESET --seed 303 --past-purchases --node-count N [--duration-s 900] [--crowded] --out TOWN
meshpay sim TOWN --seed SEED --threads N --history none --out DIR [--until SECONDS] [--skip-drain]
```

`port-halder` (1,260 nodes, 900 s), `bluetooth` (630 nodes, 900 s, crowded) and `storm` (630 nodes) are prepared presets. The others are the second generator's.
Shares are of all offered payments, on the channels as given and without an uplink. Those of cut runs cannot be compared with those of whole runs.

| town | `--until` | drain | threads | counter; remote payments | runs that finished, of 6: older; newer |
| --- | --- | --- | --- | --- | --- |
| `outage` | 1,900 | no | 2 | 2,524; 1,060 | 3; 6 |
| `burst` | 1,600 | no | 2 | 2,445; 3,430 | 6; 6 |
| `lossy` | 1,000 | yes | 1 | 704; 290 | 6; 6 |
| `thin` | | yes | 1 | 756; 327 | 6; 6 |
| `port-halder` | | no | 1 | 700; 300 | 6; 6 |
| `bluetooth` | 600 | yes | 1 | 230; 99 | 6; 6 |
| `storm` | 10,800 | no | 1 | 1,500; 642 | 1; 6 |
| `sleeping` | 8,000 | no | 1 | 569; 137 | 0; 6 |
| `half-connected` | 4,500 | no | 3 | 258; 62 | 0; 4 |
| `prepared` | 16,000 | yes | 1 | | 0; 0 |
| `patchy` | 1,200 | no | 1 | | 0; 0 |
| `scattered` | 1,200 | no | 1 | | 0; 0 |

One older run of `burst` reached the timeout after it had written its report, and is counted.
A cell below has the mean and the range over the seeds, in percent. The changes are in points, from the unrounded figures.

| counter on time | 57d1a49e | 431cc388 | change of the mean | of the worst seed |
| --- | --- | --- | --- | --- |
| `outage`, seeds 3 to 5 | 81.7 (81.3 to 82.0) | 81.5 (80.8 to 82.4) | -0.2 | -1.0 |
| `burst` | 86.9 (86.6 to 87.2) | 87.2 (86.7 to 87.7) | +0.3 | -0.4 |
| `lossy` | 88.7 (87.5 to 89.8) | 88.4 (87.5 to 89.3) | -0.3 | -0.9 |
| `thin` | 80.2 (79.9 to 80.7) | 79.9 (79.2 to 80.3) | -0.3 | -1.2 |
| `port-halder` | 90.3 (89.7 to 91.4) | 91.0 (90.0 to 91.7) | +0.8 | -0.1 |
| `bluetooth` | 41.0 (39.6 to 43.0) | 42.0 (40.9 to 42.6) | +1.0 | -1.3 |
| `storm`, seed 6 | 56.9 | 60.9 | +4.0 | |
| `storm`, all seeds | | 61.5 (60.9 to 61.7) | | |
| `sleeping` | | 89.8 (88.4 to 91.7) | | |
| `half-connected`, seeds 1 to 4 | | 50.6 (49.6 to 51.2) | | |

| remote on time | 57d1a49e | 431cc388 | change of the mean | of the worst seed |
| --- | --- | --- | --- | --- |
| `outage`, seeds 3 to 5 | 77.8 (77.6 to 77.9) | 77.7 (77.6 to 77.8) | -0.1 | -0.1 |
| `burst` | 54.4 (53.5 to 55.2) | 55.1 (54.0 to 56.3) | +0.7 | 0.0 |
| `lossy` | 87.8 (87.2 to 88.3) | 87.8 (87.2 to 88.3) | 0.0 | -0.3 |
| `thin` | 87.3 (85.9 to 88.4) | 87.1 (86.5 to 87.5) | -0.3 | -1.5 |
| `port-halder` | 84.2 (83.7 to 84.7) | 84.5 (84.0 to 85.0) | +0.3 | -0.3 |
| `bluetooth` | 63.0 (58.6 to 65.7) | 66.0 (64.7 to 67.7) | +3.0 | -1.0 |
| `storm`, seed 6 | 35.4 | 35.8 | +0.5 | |
| `storm`, all seeds | | 35.8 (35.5 to 36.1) | | |
| `sleeping` | | 28.7 (27.7 to 29.2) | | |
| `half-connected`, seeds 1 to 4 | | 67.7 (66.1 to 69.3) | | |

In the six compared towns, the two ranges overlap in every row, so neither a gain nor a loss is shown there.
The prepared presets take less user time: medians of 143 s instead of 169 in `port-halder`, and 125 s instead of 146 in `bluetooth`. `lossy` and `thin` changed by less than their ranges.

### The violation

Each commit has 18 runs with the drain, and the other runs check no promise. 431cc388 had no violation. 57d1a49e had one, in `bluetooth` with seed 4:

> `exchange_agreement` at 643.6 s: nodes 477 and 0 had a direct link from 606.013 s, but did not both reach version 3

A seed takes another course on another commit, so the newer commit's 6 clean runs of that town do not show that the cause is gone.

### Wrong guess

I derived the cuts from [CPU times before hubs](cost-of-the-redesign.md#cpu-seconds), and ran no trial. They were too long for 57d1a49e in seven towns.
With all 32 threads busy, 195 s take `patchy` to about 700 s, `scattered` to 900 s and `prepared` to 14,000 s. The older commit takes `half-connected` to 2,700 s, `sleeping` to 2,300 s and `storm` to 6,700 s at worst.
