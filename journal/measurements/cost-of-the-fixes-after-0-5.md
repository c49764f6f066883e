# What the first fixes after 0.5 cost

The fixes changed the lock slots, what a restart remembers, sleep, the dispute window and the reservation policy. One set of runs covers them all: release 0.5 (aaea801f) against 3af4fdfd.

```sh
meshpay scenario generate PRESET OPTIONS --seed 301 --out town && meshpay sim town --seed SEED --threads 1 --out run
```

Each cell has the seeds 1 and 2. Every run kept all five promises.

| town | preset and options | counter on time, 0.5 | now | remote, 0.5 | now |
| --- | --- | --- | --- | --- | --- |
| connected | `port-halder --node-count 1260 --duration-s 1200` | 75.4, 75.2 | 74.6, 74.7 | 82.0, 81.8 | 81.3, 81.3 |
| half connected | `patchy --node-count 630 --duration-s 10800` | 78.2, 78.5 | 76.5, 78.2 | 83.6, 82.9 | 82.9, 82.2 |
| scattered | `scattered --node-count 630 --duration-s 1800` | 2.6, 2.9 | 2.6, 2.9 | 53.7, 55.0 | 54.0, 56.0 |
| overloaded | `payday --node-count 1260 --duration-s 900` | 65.3, 64.6 | 65.3, 64.0 | 48.6, 47.8 | 48.8, 47.0 |
| mostly asleep | `storm --node-count 315 --duration-s 43200` | 82.0, 82.7 | 82.6, 82.6 | 82.1, 80.7 | 82.1, 81.7 |

The connected and the half-connected town lose 0.3 to 1.7 points at the counter in both seeds, which is 1 to 7 payments. [Further seeds](limits-of-reach.md#the-loss-since-release-05) show that this was noise.
In the storm, the median phone sends 8 to 13% more bytes, and its estimated battery use is unchanged. The other towns' bytes changed by about 2% or less.

The simulator has no files, so it does not show the cost of the [copy markers](../bugs/restore-from-files-undetected.md). [Pooling](../bugs/pooling-strands-money.md) is off in these runs, and has lost most of its gain.

## Other checks of 3af4fdfd

- `cluster run` of `village --node-count 315 --duration-s 150 --past-purchases --seed 301`, as 315 processes: 42 payments, 24 of the 29 at a counter on time, and no violation.
- The fault search passed 600 seeds from 77700000.

## Failures that were not traced

- The fault search's seed 10553200047 failed on an earlier commit. Both ends of a channel lose their disks between two exchanges, which is outside the guarantee, but the checker did not attribute it.
- In a tester's load run on 0.5, a leaf that had rebooted while cut off received no message from beyond its neighbors for 7 minutes. In another, two payments stayed `recovering` for 95 s after all links had returned. Aimed schedules repeated neither.
- In a tester's runs, a funder's `payable_cents` exceeded its `owned_cents` while a saved payment's lock was open on a closing hub channel.
- `reservation_is_reopened_after_a_restart_during_its_close` failed once under load, and then passed 92 runs.
