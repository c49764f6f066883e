# The nodes' computation in a simulated town

## The problem

A day of `storm` at 6,300 nodes takes about 25 minutes against a target of 12, and [long inputs](../decisions/simulator-regions.md#what-stands-in-the-way) hold up the other threads.
The aim was to shorten them without changing a result. **Six changes saved about a tenth of the CPU time of a prepared town, and both speed targets are still missed.**

All figures are single runs on an overloaded virtual machine without hardware counters. They are timer samples of `perf record --call-graph dwarf`, so waits for memory count for more than on an idle machine.
No real time on 32 idle cores was measured. Set `MIMALLOC_ALLOW_THP=2` for such a profile: otherwise `meshpay sim` replaces its process, and `perf` may unwind no stack.

## Where the time went

Percent of the samples at 7b0c8685, without idle threads. The rows overlap.

| | `storm`, 6,300 nodes: first 30 s of the preparation | its minutes 2 to 9 | first 20 minutes of the storm | `port-halder`, 1,260 nodes | the second generator's half-connected town, within its first half hour |
| --- | --- | --- | --- | --- | --- |
| curve operations | 28 | 1 | 6 | 16 | 7 |
| channel routing | 22 | 44 | 10 | 7 | 7 |
| of that, table imports | 2 | 33 | 5 | 2 | 1 |
| reservation policy | 4 | 17 | 1 | 0 | 1 |
| building syncs | 0 | 1 | 5 | 1 | 1 |
| links | 6 | 4 | 19 | 21 | 26 |
| carried messages | 0 | 0 | 2 | 2 | 18 |
| allocator | 8 | 10 | 9 | 7 | 10 |

The storm's column omits about its first two minutes. The peak hour and the night were not profiled at full size.

## The changes

Samples of `storm --seed 301 --node-count 2520 --duration-s 600` with `--skip-drain --threads 1`, which is mostly the preparation. Both builds were incremental release builds.
The changes were built together, and each row counts the functions that its change touches. Verification, signing and the links, which did not change, had 1,722 samples before and 1,711 after.

| change | functions | before | after |
| --- | --- | --- | --- |
| The shares of all candidate hubs are summed in one pass, which the compiler can vectorize. | a reservation plan | 1,188 | 857 |
| An identity keeps the secrets of its last 16 pairs of a one-time key and an identity key. | key agreements | 923 | 725 |
| A merge inserts in place, a filter has no branch, and a table's candidates get a counting sort. | table imports and exports; snapshots | 504; 178 | 347; 112 |
| Bellman-Ford extends only the paths that have become cheaper and can still improve the target. | path searches | 245 | 163 |
| A search selects its access edges once per step, and a flow looks up only the hops that differ from the table. | queries | 154 | 115 |
| The tree of funding locks knows each subtree's earliest expiry, and whether it has a claim. | building syncs | 84 | 54 |
| all | the whole run | 11,371 | 10,237 |

User time fell from 367 to 335 s. In 2.5 hours of `storm` at 315 nodes, the syncs fell from 70 to 33 of 3,060 samples and the flows from 20 to 11, but the whole run showed no gain beyond the noise.

`history.jsonl` is identical for both towns, for `port-halder` at 1,260 nodes, for `scattered` at 420 and for `payday` at 630. The last two took the same user time as before, within 3%.
The run at 315 nodes was repeated on two threads, with the same history. These towns are too short for a reservation to expire, so 67 seeds of the fault search were compared too, half of them with long absences. Their histories are identical.

## What was not changed

| option | finding |
| --- | --- |
| The AVX-512 backend of `curve25519-dalek`, with `RUSTFLAGS='--cfg curve25519_dalek_backend="avx512"'` | In a microbenchmark, a verification's multiplication falls from 27.0 to 12.8 µs, and a key agreement's from 27.4 to 15.4. Signing stays. That would be about 7% of a prepared town. It is no default: no phone gains, and the backend returned invalid points before version 5.1.0, while all nodes must judge a signature alike. |
| One cache of signatures or secrets for all simulated nodes | It would save the second end's curve operations only in the simulator. |
| A test of the connection before an offline kiosk builds its sync | It changes the interface of every driver. The scans were most of the cost, and the signature is now over a third of the rest. |
| Link-time optimization, or one codegen unit | Not measured again. A release build took 8 to 13 minutes on that machine. |
| The links | Their samples lie on a few instructions of each function, probably the first reads of a link's memory. [Inline vectors](simulator-speed.md#a-scattered-town) had failed before. |

## What stands in the way

- **Gossip over the internet does not settle.** Nine minutes after the boot, with no payment, nodes still import tables and select them again. The probable cause is that an edge which a full table has dropped counts as a change when a peer offers it again.
  That was not traced, and a fix changes the tables with which a storm starts.
- **A prepared phone plans again and again** while it follows up on its reservations. A fifth of a plan is now the hashing of keys into addresses.
- **In the storm the profile is flat.** Only fewer frames would halve it.

## Wrong guesses

- I expected the path searches to get three times as fast. They gained a third at 2,520 nodes, whose tables have 400 channels. Larger tables were not measured again.
- I expected searches to dominate the preparation. After its first minute, gossip and plans do.
