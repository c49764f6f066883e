# The simulator's speed

## The problem

The target is one peak hour of `port-halder` in 2 minutes, with real cryptography and results that do not
depend on the thread count. It is missed: the current figures are in
[docs/performance.md](../../docs/performance.md). Unless a row says otherwise, the numbers below are CPU
times on a 32-core AMD EPYC VM that other work kept busy, so differences under about 5% mean nothing.

## Where the time goes

A storm second has about 10,000 frames and costs 90 ms on one thread. The profile is flat: no function has
4%, and the largest are the first to touch a node's or a link's memory.

| part | share of the storm |
| --- | --- |
| mesh: links, backbone, the rest | 14%, 7%, 11% |
| cryptography | 14% |
| channel routing | 10% |
| engine, link model and their heaps | 15% |
| allocator | 9% |

A run with a storm of 300 s took 156 s: about 40 before the storm, 37 in it, 68 in the drain and 12 in the
close. The drain is dear because its 11,404 new links make every kiosk flood and recompute its map.

## The limit of parallel windows

Threads meet after every window of 10.64 ms, 344,000 times in the hour. Timing every input on one thread
gave these means per window:

| | µs |
| --- | --- |
| all nodes together (180 inputs) | 853 |
| the slowest node | 176 |
| the slowest of 32 shards | 199 |
| the link model, which is serial | 57 |

So no thread count takes the storm below about 80 s, and the other phases add 35 s. Measured on a quiet
machine, a storm of 300 s takes 13.7 s on 4 threads, 10.5 s on 9, 9.9 s on 16 and 12.7 s on 32. Hence the
default of one thread per 700 nodes.

Going below that needs nodes that wait only for their radio neighbors, with the link model divided among
them. It was [built later](../decisions/parallel-simulator.md), with one link model for the simulator and the emulator process.

## What was tried

| change | effect by itself | kept |
| --- | --- | --- |
| mimalloc | about 15% less time; 0.5 MiB more per node process | yes |
| transparent huge pages | 15.6 s to 12.6 s, and 141 MB to 220 MB, at 1,260 nodes | for `sim` only |
| `--skip-drain` | removes 80 of those 156 s | as a switch: promises can be judged only after the drain |
| queue each deadline of a node once | the largest heap function had 3.5% of `port-halder`; not timed by itself | yes |
| a waiting worker yields its core | not timed by itself; 9 threads spend 280 s of an hour's run in the kernel | yes: simulations often share a machine |
| link-time optimization with dalek's AVX-512 backend | 79.3 s to 79.2 s | the first, for the node's throughput |
| prefetch the next event's node (4,624 bytes) | 89.0 s to 93.6 s | no |
| no purging or periodic collection in the allocator | 92.2 s to 89.3 s | no |

The allocator decides on huge pages before `main`, and they would add 5 MiB to each of 6,300 node processes.
So `meshpay sim` replaces itself with the same command and `MIMALLOC_ALLOW_THP=2`.

## Against the first working commit

Timed alternately on a quiet 32-core machine, with `meshpay sim SCENARIO --out DIR`:

| seed | a97a1bb | 9b60a10 | counter payments on time, a97a1bb and 9b60a10 |
| --- | --- | --- | --- |
| 101 | 143.8 s | 156.1 s | 89.64%, 90.33% |
| 102 | 141.5 s | 152.6 s | 90.28%, 90.86% |
| 103 | 149.4 s | 174.5 s | 90.26%, 90.81% |

The older commit already has the huge pages. The newer one is 9% slower at the median; the cause was not
profiled.

## Wrong guesses

- I expected link-time optimization to save a tenth. A run that waits for memory gains nothing from it.
- I expected the serial link model to limit the threads. The slowest node of each window costs three times
  as much.

## A scattered town

The target of half of cdf1f41's CPU time is missed. The first 900 s of another generator's `scattered`, on one
thread of a busy machine, three runs each, side by side:

| code | user time, s | frames |
| --- | --- | --- |
| cdf1f41 | 42.9, 48.2, 48.5 | 7.4 million |
| e78eebd | 86.0, 86.2, 89.4 | 9.8 million |
| f6daa69: no reallocation for a frame's tag, shorter scans of the store, the ages and the edges | 73.4, 78.5, 82.6 | 9.8 million |
| also inline vectors in the link table and the pacer; not kept | 80.5, 84.3, 90.9 | 9.8 million |

No function has 5%. Only fewer frames would halve the time: at 6,300 nodes, 43% are bare acknowledgements, and
10 replicas come with 5.5 inventories, 2.5 requests, 2.1 age reports and 1.7 purges.
