# Hubs and idle phones in seven short towns

0.4 (79fe7d01) and 12cc091f ran alternately on an idle virtual machine with 32 AMD EPYC cores, with `meshpay sim TOWN --seed SEED --history none` and the seeds 1, 2 and 3. The changes were measured together.
Shares are of all offered payments, on the channels as given. The first four towns are the second generator's, and unprepared. The presets have 1,260 nodes and the seed 303; each commit generated its own.

| town | counter, 0.4 | counter, 12cc091f | remote, 0.4 | remote, 12cc091f |
| --- | --- | --- | --- | --- |
| `burst` | 87.3, 86.6, 87.5 | 87.2, 87.6, 87.2 | 58.0, 57.6, 59.3 | 56.4, 57.3, 57.6 |
| `outage` | 82.4, 82.4, 82.7 | 82.6, 82.6, 82.9 | 77.9, 79.0, 79.5 | 79.4, 79.4, 79.5 |
| `lossy` | 89.3, 88.8, 87.2 | 88.6, 90.0, 88.0 | 87.3, 88.0, 88.0 | 88.5, 88.8, 88.5 |
| `thin` | 79.8, 79.2, 81.0 | 80.4, 79.9, 80.2 | 86.2, 86.5, 88.4 | 86.9, 88.4, 87.5 |
| `port-halder`, 900 s | 91.4, 91.6, 91.4 | 91.4, 91.7, 91.6 | 84.3, 84.3, 84.3 | 83.7, 84.0, 84.0 |
| the same, prepared | 81.0, 81.0, 79.9 | 90.0, 90.3, 90.0 | 80.0, 78.3, 78.7 | 84.3, 84.0, 83.7 |
| `bluetooth --crowded`, 600 s, prepared | 36.2, 34.3, 36.4 | 39.4, 39.0, 41.1 | 79.0, 78.0, 75.5 | 71.0, 69.0, 69.0 |

- Preparing now costs a connected town 1.5 points instead of 10.9.
- **Crowded Bluetooth lost 7.8 points of its remote payments,** and gained 4.2 at the counter. The loss was not traced.
- The unprepared towns did not move at the counter.
- `bluetooth` skipped the drain. The other runs kept all five promises. An eighth town, `patchy`, exceeded the limit of 200 s on both commits.
