# Figures of the commits before release 0.5

This is the page of performance figures as it stood before 7a291a8f. Its figures are of many commits, and each names its own.
[Performance](../../docs/performance.md) has those that were measured again on the release. The others stand only here.

```sh
meshpay scenario generate port-halder --seed 301 --out town && meshpay sim town --out run
```

Unless a table says otherwise:

- A figure is from one run of commit `e46bd78`, or with † of the later `4e31bf2`, with default settings and no violation. Both precede hubs and idle phones.
- Three figures in a cell are the fresh seeds 301 to 303.
- Shares are of all offered payments, also those whose payer or payee was off. The [bound and the ceiling](../../docs/reference/scenarios.md#bound-ceiling-and-roofline) estimate what an omniscient router could finish.
- A name such as `payday` is a [preset](../../docs/reference/scenarios.md#generated-towns). *Other* marks a town that was used for tuning, from a generator that is not in this repository.
- Real times are from virtual machines with 8 AMD EPYC cores, whose speed varies up to twofold.

## The storm

[`storm`](../../docs/reference/scenarios.md#the-storm) is the target town: 6,300 devices, of whose phones 85% sleep, with little money. **The target is 90% of the affordable counter payments on each of ten days, and it is missed.**
Ten days have not been simulated at full size: that run took 19 minutes on 24 threads, and a whole day takes over half an hour on 15.

| `storm --seed 301`, `sim --until 54060 --skip-drain`, at `ad2c81d0` | day 1 |
| --- | --- |
| **counter payments within 5 s** | **85.4%** of 21,000 |
| of the affordable ones | 85.6% |
| their limit: both ends have power | 95.8% |
| their bound without reservations | 74.7% |
| remote payments saved by the end of that run | 81.4% |
| estimated battery use of the median phone; of the worst | 3.8%; 11.6% a day |

That run skipped the drain, so it checked no promise. Most late payments need a relay or hub that is out of reach; the [journal](../measurements/where-the-time-goes.md) has the causes and the time of each step.

Two days have run with the earlier reservation policy of `b75426a1`, without a verdict: 82.3 and 78.7% on time, or 82.5 and 79.3% of the affordable ones.

A town of 315 devices has run all ten days, with no violation (`storm --seed 301 --node-count 315`, `sim --seed 1`, at `ad2c81d0`). The bound stays at 73 to 76%, while failures for lack of funds grow:
money in channels between phones cannot leave them, and at full size that is 44% of the residents'.

| on time, % | day 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| counter | 86.5 | 79.7 | 75.1 | 66.6 | 62.3 | 62.0 | 53.2 | 52.0 | 50.7 | 52.1 |
| of the affordable | 86.8 | 81.0 | 77.1 | 69.2 | 65.3 | 65.6 | 58.3 | 55.8 | 54.6 | 56.7 |
| remote | 88.2 | 83.4 | 82.7 | 79.5 | 75.4 | 70.2 | 66.7 | 72.6 | 68.5 | 60.7 |

Four prepared towns of another generator ran whole, with no violation, with the same seed at `6baa4b10`. The figures of 0.4 are single runs with other seeds.

| counter; remote on time, % | 0.4 | with hubs |
| --- | --- | --- |
| half connected, 1,050 nodes, 16 hours | 47.7; 61.6 | 59.5; 66.5 |
| 90% of the phones asleep, 840 nodes, 16 hours | 56.8; 24.5 | 68.9; 29.2 |
| little money, 316 nodes, 6 days | 64.0; 55.3 | 69.4; 59.3 |
| scattered, 420 nodes, 1 day | 68.5; 22.5 | 72.1; 20.9 |

In `port-halder --node-count 25000 --seed 301 --duration-s 240` at `8a74f148`, 38, 76, 86 and 92% of the counter payments are on time in the first four periods of 15 s.
After all kiosks have rebooted at once, the share takes 105 s to return to 82% (one run, without the drain).

## An uplink and pooled funds

On the channels as given, a [replay by maximum flow](../decisions/funds-on-late-days.md#the-limit) with a perfect radio funds 56% of that small storm's counter payments on day 10, and 68% at full size (`lab/scripts/replay_funds.py TOWN`).
The rows below add **an uplink of ten minutes a day** (`lab/scripts/add_uplink.py`). Each is one run of `sim --seed 1`; the last two have `--set refills.pool_funds=true`.
With the same extra money in the channels before the storm, and no uplink, day 10 has 52.9% (`ad2c81d0`).
The pooling run had 15 findings of late locks and exchanges. The simulator's drain was changed afterwards, and only smaller runs were checked again.

| `storm --seed 301 --node-count 315`, counter on time, % | day 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| only kiosks refill | 82.7 | 76.2 | 75.0 | 69.2 | 62.6 | 63.9 | 54.5 | 58.6 | 55.0 | 56.2 |
| phones also [pool their funds](../../docs/internals/refill-policy.md#pooling-a-phones-money) | 82.9 | 76.9 | 76.4 | 76.3 | 75.2 | 75.0 | 68.9 | 72.0 | 71.7 | 74.3 |
| the same, of the affordable | 83.2 | 78.3 | 78.8 | 79.6 | 80.4 | 81.5 | 79.8 | 84.7 | 85.8 | 89.1 |

In the other generator's town with little money, the kiosks' refills raise the last day from 62.0 to 72.2%, against 77.5% on the first. The same extra money in the channels before the storm gives 65.3% ([each day](../decisions/refill-policy.md#what-it-gains)).

## Planned channels

These figures are for the same towns and money **after [`scenario replan`](../../docs/reference/scenarios.md#planned-channels)**, beside those for the channels as given.

| `storm --seed 301 --node-count 315`, counter on time, % | day 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| given | 86.5 | 79.7 | 75.1 | 66.6 | 62.3 | 62.0 | 53.2 | 52.0 | 50.7 | 52.1 |
| planned | 94.5 | 90.2 | 91.9 | 87.1 | 86.9 | 83.1 | 76.0 | 75.1 | 74.2 | 75.3 |
| planned, of the affordable | 94.8 | 92.9 | 95.9 | 95.0 | 96.6 | 94.7 | 92.6 | 94.3 | 93.7 | 95.5 |

Those two runs are of `ad2c81d0`, with the drain and no violation. At 6,300 nodes and `b75426a1`, the first two planned days have 92.9 and 91.0%, or 93.2 and 92.4% of the affordable ones.
No channels could pay more than about 80% on day 10, since the other payers have [run out of money](../decisions/town-planner.md#the-limit).

Each of the following is one run of `sim --seed 1 --skip-drain`, so it checked no promise. The planned ones are of `2483ce23`, and the given ones of `57d1a49e` or from above.

| counter; remote on time, % | given | planned | private channels |
| --- | --- | --- | --- |
| `storm`, 6,300 nodes, the first 15 minutes of the peak | 81.8 | 93.8 | 0 |
| other: 90% of the phones asleep | 68.9; 29.2 | 94.7; 33.3 | 16,877 |
| other: little money | 68.4; 58.6 | 82.4; 65.5 | 0 |
| other: scattered | 72.1; 20.9 | 88.0; 19.8 | 4,705 |
| other: half connected | 59.5; 66.5 | 74.7; 67.3 | 21,081 |

With 3 of its 15 kiosks off, a planned `bluetooth` town loses 4 to 10 points, and the given one 8 to 34; more if one of the three is the largest vendor. A planned `storm` loses 9 to 21, since that also [cuts its radio](../decisions/town-planner.md#in-the-simulator).

`town plan` takes 7 s for 25,200 members and 189,000 purchases, with its forecast, and 14 s and 770 MB if it plans 610,000 private channels (four threads of a busy machine).

## Connected town

**In `port-halder`, every counter payee is a kiosk.** These figures do not show how well a vendor with only a phone is paid.

| `port-halder`: 6,300 nodes, 20,000 payments in an hour | at `4e31bf2` | 0.2.0 | 0.1.0 | first working commit |
| --- | --- | --- | --- | --- |
| **counter payments within 5 s, %** | **91.7, 91.9, 91.2** | 92.2, 92.2, 91.4 | 91.9, 92.1, 91.1 | 91.3, 91.5, 90.8 |
| remote payments by their deadline, % | 88.6, 89.9, 89.8 | 88.3, 89.8, 89.8 | 85.6, 86.9, 87.7 | 85.6, 86.8, 87.8 |
| median time at the counter, s | 0.67 to 0.71 | 0.68 to 0.71 | 0.67 to 0.71 | 0.69 to 0.74 |
| payment bytes per channel hop | 851 to 866 | 733 to 738 | 715 to 730 | 1,011 to 1,013 |
| median phone, kB an hour | 204 to 244 | 142 to 160 | 117 to 127 | 105 to 114 |

The counter's ceiling is 93.0, 93.4 and 92.5%, and its bound 95.5, 95.8 and 94.7%. Only the first column has onions and an authenticated mesh.
Simulating 630 nodes for 900 s takes 16, 7, 5 and 5 CPU seconds, in the order of the columns (three alternating runs).
In `ten-days --node-count 210`, channels deplete: 77, 95, 74% on time on day one become 59, 69, 58% on day ten.

## Overload and slow links

In `port-halder` and `harsh-radio`, every counter payee is a kiosk. In `payday`, `disbursement` and `bluetooth`, most are phones.
The ceiling is an estimate, so a run can exceed 100%.

| on time, % of the ceiling | counter | remote |
| --- | --- | --- |
| `payday`; 81 to 83% of all counter payments in its worst 100 s | 95, 95, 96 | 70, 58, 68 |
| `disbursement --duration-s 1200` | 99, 98, 98 | 100, 100, 100 |
| `port-halder --pre-storm-s 0 --duration-s 900` | 96, 96, 96 | 101, 102, 102 |
| `harsh-radio --duration-s 900` | 96, 95, 97 | 102, 103, 103 |
| `bluetooth --duration-s 900` | 86, 86, 87 | 99, 98, 98 |
| with `--crowded` | 32, 32, 37 | 80, 76, 80 |
| other †: a burst on 100 kbit/s; 76% of all in its worst 100 s | 94 | 69 |
| other †: a disbursement; a district without power | 99; 93 | 84; 94 |
| other †: barely connected; 6% frame loss | 96; 94 | 98; 98 |

A [steady fivefold overload](../measurements/release-measurements.md) lowers no throughput, but **one lock ended 0.3 s past its time limit**.

A rebooted kiosk with 4,000 channels relays 90% as many payments on time in its first 10 s (`lab/scripts/kiosk_reboot.py`, no checker).

## Scattered town

**In `scattered`, `scattered-days` and `patchy`, most counter payees are phones** at market stalls.
No district of a scattered town is connected. Reservations pay at the counter; *prepared* wallets opened them before the storm (`--past-purchases`).

| counter payments within 5 s, % | first 2 hours | day 1 | day 3 | bound of routing |
| --- | --- | --- | --- | --- |
| `scattered-days --node-count 315`, prepared | 71, 66, 68 | 58, 65, 67 | 60, 61, 65 | under 2 |
| the same, 1,260 nodes, seed 301, at `f6daa69` | 52 | 51 | 50 | 1 |
| `patchy --node-count 420`, prepared, partly connected | 62, 90, 87 | 60, 87, 92 | 57, 75, 87 | 23, 83, 91 |
| other, 420 nodes, prepared | 70 | 69 | | 3 |
| the same, unprepared | 9 | 36 | 56 | 3 |

`scattered-days` has 20 times the funds of `port-halder`, and `patchy` 12 times. A payment without a reservation is carried by walkers, and has 20 to 60 minutes:

| unprepared, % of the ceiling by the deadline | committed | saved | median phone, MB an hour |
| --- | --- | --- | --- |
| `scattered --node-count 1575` | 62, 61, 68 | 39, 38, 47 | 10.8 to 11.8 |
| 6,300 nodes, `--duration-s 1800`, seed 301, at `d690436` | 44 | 28 | 19.1 |
| other, 1,575 nodes | 70 | 59 | 7.1 |
| with `reservations.enabled=false` | 76 | 66 | 5.3 |

The full two hours of `scattered` with 6,300 nodes are unmeasured.

**Unprepared towns with partitions pay fewer purchases on time than in 0.4** during their first minutes or hours. At `aa4e6e88`, the other generator's half-connected town has 20.5% against 23.9% until 1,000 s,
and its scattered one 27.3% against 28.3% in ten hours ([three seeds each](../measurements/five-towns-and-slow-splits.md), no violation). In the first, automatic reservations pay under half as many purchases,
and one whole run at `7b0c8685` has 22.5% against 27.9%.

## Dishonest devices

Each cell has the percentage points by which the on-time share of the other nodes' payments falls: first with one dishonest certified device, then with 2% of the devices.
The columns are [fault kinds](../../docs/reference/scenarios.md#files), at the worst placement and seed (`lab/scripts/dishonest_devices.py`, partly †).

| one certified device; 2% of the devices | `blackhole` | `forge_routes` | `impersonate` | `jam` |
| --- | --- | --- | --- | --- |
| `port-halder`, 1,260 nodes, counter | 15; 2 | 13; 15 | 7; 2 | 28; 63 |
| `scattered`, 630 nodes, seed 301, remote, from 55% | 1; 1 | 8; 17 | 2; 1 | 33; 40 |

## Real processes

| run | faults of whole machines | result |
| --- | --- | --- |
| 15 minutes of the peak of `storm`, at `6baa4b10`: 6,300 processes on 6 machines and a coordinator | none | Counter: 77.4%, at a median of 0.94 s. **33 exchanges were late** (promise 3), within 3.3 s of the drain and on one saturated machine. |
| other: the burst until 1,560 s; 1,890 processes on four 4-core machines and a coordinator | two partitions; a quarter of the nodes lose power in the burst | No violation. Counter: 89% normally, 40% at worst, 77% from 2 to 4 minutes after the burst. |
| `scattered --seed 301 --duration-s 3600`, `--until 3900`, nodes of `f6daa69`: 6,300 processes on 8 machines and a coordinator, then on 6 | one power loss each | No violation. The two runs save 20.0 and 19.9% of the ceiling, and commit 34%. The simulator saves 21.9% and commits 38%. |

1,000 reservations from 100 wallets open through one relay in 0.8 to 1.0 s, and 200 in 0.2 to 0.3 s (`lab/scripts/reservation_burst.py BINARY 100 200 1000`, six runs).

## Town commands

One run each of a test, `cargo test --workspace --test TARGET NAME -- --include-ignored --nocapture`. The real processes are debug builds on a busy machine with 32 cores.

| test | measure | result |
| --- | --- | --- |
| `wallet many_self_made`, with `MESHPAY_WALLET_COUNT=1000` | `ledger setup`; 1,000 nodes start and run `town join`, eight at a time; two kiosks open the 2,000 channels; `town check` | 1.5 s; 21 s; 1.1 s; 0.1 s |
| `wallet kiosk_three_hops` | until `town status` names a killed kiosk and a full vendor | 10 s |
| `testnet round_over_300`: 300 kiosks and 100 vendors on a virtual clock, without loss | one round, on the only link of the kiosk that asks | 135 kB in 812 s |
| | its busiest minute, and the share of 250 kbit/s | 219 B/s, 0.7% |
| | until a stopped kiosk is `down`: 3 hops away, and 38 | 44 s, 138 s |

The rate of queries is fixed, so the busiest minute would take 1.9% of a link of 90 kbit/s.

## Gateways

One kiosk of `storm --seed 301 --past-purchases --duration-s 14400` (6,300 nodes) has an [uplink](../../docs/internals/uplink.md) from 270 s to 870 s, by a row in `uplinks.csv`.
Two runs of `meshpay sim --until 900 --skip-drain`, with different seeds and gateways and a log line for each forwarded view:

| measure | result |
| --- | --- |
| kiosks that synced in the window, of 299 others | 291; 7 kiosks had no power throughout, and one more lost it after 40 s |
| time from the start of the window to a kiosk's first view: median, 99th percentile and maximum | 29 to 30 s, 50 s, 271 to 279 s |
| syncs of phones, which had no work for the ledger | 0 |
| gateway messages in the outage before the window | 0 |
| gateway messages in the preparation, while every node is connected | 14,700, or 49 for each kiosk |

Without an uplink, `--set is_gateway=false` does not change the share of payments on time in four hours of a `storm` of 315 nodes, or in 30 minutes of `half-connected` and `scattered`.

`cargo test --workspace --test wallet gateways:: -- --include-ignored --nocapture` runs 15 debug processes in network namespaces, of which one kiosk reaches the ledger in short windows.
In one run the kiosk noticed a window within 15 s. A visitor three hops away had her channel 0.8 s later, and a queued channel and a refill took 0.2 s.
With `MESHPAY_RESIDENT_COUNT=200` it passed in four of four runs on a busy machine. The kiosk noticed each window within a minute, and the window's work then took at most 2 s.

## The ledger

`cargo bench --bench ledger -- 3 250000` on an idle machine with 32 AMD EPYC cores and one disk, three runs each. The two columns ran on separate machines of one kind.

| | three replicas, at `296165f5` | the single process of 0.4 |
| --- | --- | --- |
| syncs a second | 4,411 to 4,514 | 3,190 to 3,265 |
| opens a second | 832 to 877 | 949 to 1,006 |
| closes a second | 921 to 1,096 | 1,071 to 1,136 |
| time to open 250,000 channels | 33 to 35 s | 30 to 31 s |
| start with that many | 3.5 to 3.6 s | 2.4 to 2.8 s |
| peak memory of a process | 646 MB | 871 MB |
| requests succeed again after the leader is killed | 1.4 to 1.6 s | |

## Faults

| [test](../../docs/promises.md#how-they-are-tested) | size | violations |
| --- | --- | --- |
| model checks at `127e369` | 111 models, 36 million states | 0 |
| fault search: 20,000 seeds from 104000000 at `4239f2c` | 5,015,456 faults | 0. In 179 seeds, faults outside the guarantee caused a breach. Other seeds can show [a known issue](../bugs/expired-after-both-ends-lose-a-voucher.md) |
| load audit †, seeds 601 to 606, 2 rounds | 81,109 payments, 1,184 faults | 0 |
| episodes 6,000 to 6,399 † | 42,094 answers | 0 |

## The simulator

On 32 AMD EPYC cores, `meshpay sim --until 600 --skip-drain --history none` takes 29 to 37 s for `port-halder --seed 301` at `27e4f1cd`, and 54 to 66 s in 0.4 ([three alternating runs](../measurements/uplinks-and-refills-in-short-towns.md#the-simulator-against-04)).
That is 1.7 times as fast, for twice the CPU time. **The target of 4 times is missed.**

With 6,300 nodes, `storm --seed 301` takes 73 to 112 s to prepare its wallets, and 4.2 GB by then. A simulated second then takes 12 to 17 ms in the first hour, and about 60 ms in the peak hour
(single runs with `--skip-drain --history none`). Any number of threads from 16 to 32 is about as fast, because
[long computations](../decisions/simulator-regions.md#what-stands-in-the-way) hold up the other nodes.

## Beside LDK

`lab/ldk` runs Lightning nodes (LDK 0.3.0-rc3) on the same towns, links and mesh. Counter payees are kiosks in `port-halder`, and mostly phones in `scattered`.

```sh
cargo build --release && cargo build --release --manifest-path lab/ldk/Cargo.toml
alias bench=lab/ldk/target/release/meshpay-ldk-bench
bench compare town --out results
bench capacity --seed 301 --start-rates 540000 85000 --bisection-count 1 --out results
bench throughput --windows 110 --out results
```

| run | measure | meshpay | LDK |
| --- | --- | --- | --- |
| `port-halder --seed 301 --duration-s 900` | median time of the counter payments that both finish | 0.64 s | 2.22 s |
| | counter payments on time | 93.3% | 89.1% |
| | message bytes per channel hop | 812 | 4,043 |
| | all radio bytes per saved payment | 319 kB | 344 kB |
| `scattered --node-count 315 --duration-s 3600` | saved by the deadline, of 1,000 | 684, 671, 550 | 251, 208, 192 |
| capacity | payments an hour: the highest rate that passed; the lowest that failed | 642,000; 764,000 | 101,000; 120,000 |
| throughput | payments a second through one relay | 3,903 | 984 |
| | the same with `--amount-cents 30`, which LDK does not sign | 4,143 | 2,699 |

A capacity run is 3 minutes of `port-halder` with 100 times the funds and 250 kbit/s on each of a kiosk's 22 links. It passes with 90% of the ceiling on time.
Throughput is the median of three alternating runs of seven processes on loopback, with fsync and 110 payments in flight from each of three payers.

| subject | what LDK gets |
| --- | --- |
| transport | meshpay's mesh with its settings, and an ordered stream to each peer that survives everything but a reboot |
| routes | the whole graph, and every 2 s all true balances and delays, for free; one route after another until the deadline |
| channels | no reserve or commitment fee, 114 HTLCs each way, group commit; keysend for remote payments |
| faults | a power loss keeps all its state, and no HTLC expires |
| finish | the payer has the preimage; meshpay needs the receipt, and the payee must show it paid |

LDK's wallet does not hedge, split or reserve, and its runs are not byte-identical. Its stream, router and wallet are this project's code, and others could do better.
Its extra bytes buy enforcement on Bitcoin without a trusted ledger, longer routes and verifiable hold times.
