# What the redesign after 0.4 cost in eight towns

The node's structure, the mesh, the lock format and the stored records changed after 0.4 (79fe7d01), with no work on speed. This compares 0.4 with 9b889ae0. The changes were measured together, not one by one.

- **Counter payments:** the mean share within 5 s changed by -0.65 to +0.72 points in every run length with more than 20 counter payments.
- **Remote payments:** `burst` lost 1.5 points, and every new run is below every old one. `half-connected` lost 2.2 points on only 62 payments, and one seed gained. The other towns lost at most 0.4.
- **Simulator CPU time:** 2 to 21% more by town, and 8% more for all towns together (medians of 2,803 and 3,039 s, as the host measured them).
- **Violations:** none in the 54 runs with the drain. The other 18 runs skipped the drain, so they check no promise.

## Method

Both commits were release builds with default settings. They ran alternately on an otherwise idle virtual machine with 32 AMD EPYC cores, with the simulator seeds 1, 2 and 3.
For each commit and seed, the twelve simulations of the tables ran concurrently:

```sh
meshpay scenario generate port-halder --seed 301 --out port-halder
/usr/bin/time meshpay sim TOWN --seed SEED --threads N --history none --out DIR [--until SECONDS] [--skip-drain]
```

Both commits generate `port-halder` with the same checksum. The other towns are from another generator, and are not in this repository.
Shares are of all offered payments, on the scenario's channels as given. The three figures in a cell are the three seeds.

Each batch had to end in about 3 minutes, so only `burst`, `outage` and `lossy` ran whole. The others were cut with `--until`, and their shares cannot be compared with those of whole runs.
The four long towns ran at two lengths, in case the longer one timed out. None did.

| town | nodes | whole duration, s | payments in the longest run, of all |
| --- | --- | --- | --- |
| `half-connected` | 1,050 | 57,600 | 320 of 4,592 |
| `sleeping` | 840 | 57,600 | 910 of 3,618 |
| `tight` | 316 | 489,600 | 957 of 5,284 |
| `prepared` | 420 | 86,400 | 1,539 of 2,131 |
| `port-halder` | 6,300 | 3,600 | 4,953 of about 20,000 |

## Counter payments within 5 s

| town | offered | 79fe7d01, % | 9b889ae0, % | change of the mean, points |
| --- | --- | --- | --- | --- |
| `half-connected`, first 1,800 s | 20 | 30.00, 35.00, 35.00 | 25.00, 25.00, 30.00 | -6.67 |
| `half-connected`, first 4,500 s | 258 | 39.15, 41.86, 41.86 | 39.15, 40.31, 41.47 | -0.65 |
| `sleeping`, first 4,000 s | 156 | 70.51, 69.87, 69.87 | 70.51, 67.95, 70.51 | -0.43 |
| `sleeping`, first 10,000 s | 741 | 70.85, 70.72, 71.39 | 71.12, 70.45, 72.20 | +0.27 |
| `tight`, first 22,000 s | 417 | 74.82, 74.58, 75.06 | 74.58, 74.58, 75.78 | +0.16 |
| `tight`, first 50,000 s | 715 | 71.89, 71.61, 71.75 | 71.89, 72.03, 72.31 | +0.33 |
| `prepared`, first 16,000 s | 408 | 69.85, 71.08, 70.10 | 69.85, 70.83, 70.10 | -0.08 |
| `prepared`, first 36,000 s | 997 | 68.20, 68.41, 67.60 | 68.20, 68.30, 67.60 | -0.04 |
| `burst` | 3,526 | 87.27, 86.64, 87.52 | 87.72, 87.01, 86.67 | -0.01 |
| `outage` | 2,948 | 82.36, 82.36, 82.70 | 82.26, 82.46, 82.43 | -0.09 |
| `lossy` | 971 | 89.29, 88.77, 87.23 | 89.39, 90.22, 87.85 | +0.72 |
| `port-halder`, first 900 s | 3,461 | 93.73, 93.93, 93.87 | 93.79, 93.90, 93.85 | +0.00 |

## Remote payments by their deadline

| town | offered | 79fe7d01, % | 9b889ae0, % | change of the mean, points |
| --- | --- | --- | --- | --- |
| `half-connected`, first 1,800 s | 22 | 18.18, 18.18, 22.73 | 18.18, 18.18, 22.73 | +0.00 |
| `half-connected`, first 4,500 s | 62 | 58.06, 61.29, 59.68 | 51.61, 58.06, 62.90 | -2.15 |
| `sleeping`, first 4,000 s | 65 | 24.62, 24.62, 23.08 | 24.62, 24.62, 23.08 | +0.00 |
| `sleeping`, first 10,000 s | 169 | 25.44, 26.04, 26.04 | 26.63, 25.44, 26.04 | +0.20 |
| `tight`, first 22,000 s | 109 | 80.73, 77.06, 77.06 | 77.06, 80.73, 78.90 | +0.61 |
| `tight`, first 50,000 s | 242 | 74.79, 72.31, 73.97 | 73.14, 73.55, 74.79 | +0.14 |
| `prepared`, first 16,000 s | 239 | 23.43, 23.43, 23.43 | 23.85, 22.59, 23.43 | -0.14 |
| `prepared`, first 36,000 s | 542 | 23.06, 22.32, 22.88 | 23.06, 22.69, 23.06 | +0.18 |
| `burst` | 3,799 | 58.04, 57.62, 59.28 | 56.12, 57.28, 57.09 | -1.48 |
| `outage` | 1,274 | 77.94, 79.04, 79.51 | 78.26, 78.41, 79.12 | -0.23 |
| `lossy` | 418 | 87.32, 88.04, 88.04 | 87.80, 88.04, 86.60 | -0.32 |
| `port-halder`, first 900 s | 1,492 | 87.60, 87.53, 87.53 | 87.33, 87.40, 87.40 | -0.18 |

## CPU seconds

| town | drain | threads | 79fe7d01 | 9b889ae0 | ratio of the medians |
| --- | --- | --- | --- | --- | --- |
| `half-connected`, first 1,800 s | yes | 2 | 223, 197, 203 | 247, 218, 246 | 1.21 |
| `half-connected`, first 4,500 s | no | 3 | 248, 239, 231 | 268, 251, 247 | 1.05 |
| `sleeping`, first 4,000 s | yes | 2 | 176, 157, 179 | 206, 193, 193 | 1.10 |
| `sleeping`, first 10,000 s | no | 2 | 160, 150, 155 | 173, 164, 162 | 1.06 |
| `tight`, first 22,000 s | yes | 1 | 65, 59, 58 | 71, 70, 67 | 1.18 |
| `tight`, first 50,000 s | yes | 1 | 117, 113, 113 | 138, 125, 124 | 1.11 |
| `prepared`, first 16,000 s | yes | 1 | 99, 88, 90 | 110, 101, 96 | 1.12 |
| `prepared`, first 36,000 s | yes | 1 | 158, 151, 148 | 189, 169, 168 | 1.12 |
| `burst` | yes | 4 | 502, 462, 455 | 541, 486, 494 | 1.07 |
| `outage` | yes | 4 | 464, 436, 403 | 519, 463, 474 | 1.09 |
| `lossy` | yes | 2 | 146, 138, 136 | 159, 153, 147 | 1.12 |
| `port-halder`, first 900 s | no | 7 | 610, 592, 562 | 629, 604, 600 | 1.02 |

A figure is user plus system time, and includes the threads' waiting. It covers the nodes, the link model and the checker, so it is not a node's cost. The increase was not profiled.

## The losses above 1 point

**`burst`, remote: 58.3% to 56.8%,** or 56 of 3,799 payments. The seeds lost 1.9, 0.3 and 2.2 points. The loss is probably real, but three seeds are few:
[six earlier commits](cost-of-the-fixes.md) had 57.1 to 58.0% in one run each. The cause was not traced. The town overloads links of 100 kbit/s, so the bytes per payment are the first thing to compare.

**`half-connected`, remote, first 4,500 s: 59.7% to 57.5%.** The seeds lost 4 payments, lost 2 and gained 2. A sample of 62 payments cannot separate that from noise.

**`half-connected`, counter, first 1,800 s: 33.3% to 26.7%.** The seeds lost 1, 2 and 1 of 20 payments. Over 4,500 s they lost 0, 4 and 1 of 258.
Seeds 1 and 2 were repeated with a build from shortly before 9b889ae0, which gave the same shares:

- Payment 27 has a route of 4 or 5 hops. It finishes after 4.8 and 3.5 s in 0.4, and after 5.8 and 5.0 s (just late) in the newer build.
- Payment 37 is paid from a reservation in 0.4 with seed 2, and times out in the newer build. With seed 1 it times out in both.

## Not measured

- The last 93% of the payments of `half-connected`, and the later days of `tight`, when channels are depleted. A loss that grows over hours or days would not show here.
- The promises in `port-halder`.
- Commits after 9b889ae0.
