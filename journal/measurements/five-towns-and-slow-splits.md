# Five towns against 0.4, and what slow connected towns lose

All towns but `bluetooth` are the second generator's, and unprepared. Shares are of all offered payments, on the channels as given.

- **Since 0.4, `patchy` has lost 5.4 points at the counter in a whole run and 3.5 in its first 1,000 s, and `scattered-days` 1.0 in its first ten hours.** The loss in `patchy` is in payments from reservations. It is not fixed.
- No run that reached its verdict had a violation.
- **No change was kept.** [The patch](five-towns-and-slow-splits.patch) applies to 76d61e3c. It has the change to splits with its tests, and the policy's switches as digits in the environment variable `K`.

## Runs

The first table is from an idle virtual machine with 32 AMD EPYC cores. The commits ran alternately with the seeds 1, 2 and 3, and the three towns side by side. Every run had the drain, and kept all five promises.

```sh
meshpay sim TOWN --seed SEED --threads N --until SECONDS --history none --out DIR
```

| town | `--until`; threads | commit | counter on time, % | remote, % | real time, s |
| --- | --- | --- | --- | --- | --- |
| `patchy` | 1,000; 12 | 79fe7d01 | 23.9, 23.7, 24.2 | 55.2, 56.2, 55.7 | 64 to 66 |
| | | aa4e6e88 | **20.5, 20.1, 20.8** | 55.2, 56.2, 56.2 | 37 to 40 |
| `scattered` | 1,200; 12 | 79fe7d01 | 4.7, 5.1, 4.9 | 9.0, 9.8, 9.3 | 71 to 75 |
| | | aa4e6e88 | 4.5, 4.9, 4.3 | 7.5, 8.8, 8.8 | 45 to 49 |
| `scattered-days` | 36,000; 8 | 79fe7d01 | 28.5, 27.8, 28.5 | 19.2, 19.4, 20.3 | 138 to 143 |
| | | aa4e6e88 | 27.1, 27.3, 27.5 | 19.7, 19.0, 20.1 | 98 to 104 |

The second table has one run each, with `--seed 1 --threads 1`, on a machine whose load was between 30 and 350. Its real times cannot be compared.

| town | commit | options | counter, % | remote, % | verdict | real time, s |
| --- | --- | --- | --- | --- | --- | --- |
| `thin` | 7b0c8685 | | 79.1 | 86.9 | no violation | 113 |
| `disbursement` | 7b0c8685 | | 92.4 | 72.0 | no violation | 1,954 |
| `disbursement` | 79fe7d01 | `--skip-drain` | 92.4 | 71.6 | none | 2,442 |
| `outage` | 7b0c8685 | `--skip-drain` | 82.7 | 79.0 | none | 682 |
| `lossy` | 7b0c8685 | `--skip-drain` | 89.0 | 88.3 | none | 177 |
| `burst` | 7b0c8685 | `--until 1600 --skip-drain` | 86.4 | 53.6 | none | 337 |
| `bluetooth --crowded`, 1,260 nodes, 600 s, seed 303, prepared | 7b0c8685 | `--skip-drain` | 42.4 | 75.5 | none | 173 |
| `scattered-days` | 7b0c8685 | | 52.7 | 20.0 | no violation | 4,747 |
| `patchy` | 7b0c8685 | | 22.5 | 75.6 | no violation | 4,684 |

The whole run of `scattered` had not ended after 70 minutes. 79fe7d01 had 27.9% at the counter in an earlier whole run of `patchy`, and [a build shortly before it](release-measurements.md) 79.3% of the remote payments. 79fe7d01 did not run `scattered` or `scattered-days` whole here;
[an earlier build](../decisions/reservation-policy.md#a-paid-payee-displaces-no-stranger) had 51.5 to 52.0% in the latter, so its loss may be confined to the first hours.

## The loss in `patchy`

A wallet of 0.4 reserved 2.4 typical amounts as soon as a stranger's advert arrived. The [plan](../decisions/plan-by-expected-use.md) starts as many reservations, but they hold three times the money and pay under half as many purchases.
A wallet that knows one vendor expects all of its purchases there, which we take to be the reason for the size.

Means of the seeds 1 to 3 on the idle machine, with `--until 1000 --skip-drain`. The last four rows have the change to splits, and the first of them equals aa4e6e88 at the counter in each seed.

| build | counter on time, % | counter payments from a reservation, % | reservations started | most capacity reserved, % |
| --- | --- | --- | --- | --- |
| 79fe7d01 | 23.9 | 12.1 | 1,175 | 1.6 |
| the plan | 20.5 | 4.7 | 1,152 | 5.0 |
| a wallet with under four listings expects a quarter of its purchases at each (`K=6`) | 20.2 | 6.5 | 1,213 | 3.6 |
| an advert starts a plan at once, also after a failed purchase and under congestion (`K=123`) | 20.6 | 6.3 | 1,653 | 6.2 |
| both, with the low priority at strangers, and an advert counts as a partition (`K=123456`) | 20.1 | 7.4 | 2,065 | 5.7 |

So our guess explains at most a part: the switches raise the payments from reservations, but not the share on time. The next step is a trace of the purchases that a voucher paid in 0.4 and does not pay now.

## The slow connected towns

A build logged each step of every search, and every link that a lock crossed. Cells are points of all counter payments that were late, affordable and within the bound, by the first thing that went wrong.

| | `outage` until 1,530 s | `lossy` | `bluetooth --crowded` |
| --- | --- | --- | --- |
| the first route passes only kiosks, and nobody refuses it | 0.3 | 2.2 | 16.5 |
| it passes a phone, and nobody refuses it | 1.4 | 2.3 | 14.1 |
| a survey comes before any refusal | 1.2 | 0.9 | 7.5 |
| a relay lacks funds | 1.2 | 1.0 | 2.5 |
| a hop is refused as unreachable | 0.6 | 0.6 | 2.4 |
| no attempt starts | 0.7 | 0.2 | 0.6 |

- No cause is worth more than about 2 points in `outage` and `lossy`. In the 300 s of the outage itself, 139 of 429 counter payments are outside the bound.
- On crowded Bluetooth, 62% of a lock's time is in links that take 0.1 to 0.3 s each, and 10% in waits for a route. The number of links in sequence remains the limit.
- Searches that start with a survey were on time in 6 of 29 cases in `outage`, and 1 of 10 in `lossy`. A survey crosses its route twice before the locks start.
- In three traced purchases of `outage`, a vendor's channel peers refused locks as unreachable although the vendor was in the mesh.

### Tried

One run each, against 7b0c8685 with the same seed. One point is noise.

- **Splits:** a counter split locks by the table's lowest estimates if a survey would make it late, and asks for routes during its surveys.
- **Presence:** a relay pings an absent peer when it refuses a lock toward it, and a phone announces itself again after it has lost its route. This is not in the patch.

| change | town | counter on time, before and after |
| --- | --- | --- |
| splits | `thin` | 79.1, 79.4 |
| presence | `thin` | 79.1, 79.4 |
| both | `outage` until 985 s | 92.0, 92.5 |
| both | `lossy` until 985 s | 88.0, 89.5 |
| both, with a heavier last hop, a tripled quota for locks and later pauses | `bluetooth --crowded` | 42.4, 40.5 |
| `ack_delay_ms=0` | `lossy` | 89.0, 88.5 |

Neither change gains more than the noise by itself, and neither ran in a scattered town or in `burst`. So neither was kept.
