# A simulator for 6,300 nodes and ten days

The scheduler below was [replaced](simulator-regions.md).

## The problem

Ten days have 81 million windows of 10.64 ms, so a run of 2 hours leaves 89 µs for each. The engine met at a barrier after every window and ran the link model on one thread.
The slowest node of a window alone took 176 µs, which limited any thread count to about 3.5 times one thread ([earlier measurements](../measurements/simulator-speed.md)).
An interrupted run yielded nothing.

Unless a row says otherwise, figures are from single runs on an otherwise idle virtual machine with 32 AMD EPYC cores, at 6,300 nodes, with `--skip-drain --history none`.

## The design

- **A link owns its state:** queues, deliveries and a random stream. Both ends defer their frames, and whichever end runs first in a later window sends them in time order.
  The emulator process uses the same `Link` and `Topology`.
- **The topology runs ahead** by an epoch of up to 1 s. That is the set-up time, so a radio that a node switches on still gets its links at the exact time.
- **Nodes form up to 256 cells** around the nodes with the most links. A cell may run window `w` once every cell at distance `d` has finished window `w - d`.
  Components without a path between them are independent for the whole epoch, and empty windows cost nothing.
- **Cells change no result,** so they are computed anew whenever that costs under 2.5% of the real time. The tests compare 1 to 16 threads, and epochs of one window and of 1 s.
- **Clients** poll a payment on the device, so its replies keep their exact times. While a payer waits for an invoice, an epoch is one window.

Device caps couple all links without a delay, so such a scenario still has one window per epoch and a serial link model.

## Options

| option | verdict |
| --- | --- |
| Skip "frame drained" events and idle timers | Not built. The pacer measures the radio with the first, so the simulator would no longer run the shipped code. Engine and link model were about 6% of a one-thread profile. |
| One region per thread, with null messages | Not built. With 32 regions almost every node is on a border, so neighbors run in lockstep. |
| Optimistic execution | Not possible: a node cannot be copied or rolled back. |
| Longer windows while no payment is open | Rejected: it changes the radio's latency. |
| Cells, with the scheduler behind a spin lock | `port-halder --duration-s 120 --pre-storm-s 30` took 14.2 and 17.1 s in its epochs with 256 cells, and 18.2 s with 96. In `storm`, 30% of all CPU time waited for the lock. The host was noisy. |
| The same with flat combining and a vectorized search for the blocking cell | Kept. The same run took 10.5 s, but idle phones landed in between: its work fell from 169 to 149 s. Work over time rose from 11.9 to 14.2. |
| One pass over generated contacts, shared through a cache | Kept. A pass costs 2.2 ms per simulated second, or half an hour for `ten-days`. The engine, the checker's start and the report each waited for their own. |
| Prefetch the kiosk map before its search | Kept. The search fell from 12.1 to 5.1% of a one-thread profile of `storm`. Other changes of the mesh lay between the two profiles, but `compute_component`, which follows each search, stayed at 1.4%. Its effect on the real time was not measured. |

The pool, on `storm --duration-s 1800 --pre-storm-s 30` without past purchases, in seconds from 300 to 900 s of the storm:

| threads | polling for 200 µs (kept) | 40 µs | a cell prefers its last thread |
| --- | --- | --- | --- |
| 32 | 7.2, 7.8 | 8.7 | 6.9; 9.1 with 40 µs, 11.5 with 2 ms |
| 16 | 6.4 | | 7.1 |
| 8 | 6.5 | | |

The preference for the last thread gained nothing beyond the noise, and was dropped. Up to 300 s, with the boot, 32, 16 and 8 threads took 9.0, 10.1 and 14.9 s.

## Against 79fe7d01

The target of 4 times is **missed**. `port-halder --seed 301 --duration-s 480`, with drain, history and report, alternately, each with its default threads (12 and 32):

| | 79fe7d01 | d77854bd |
| --- | --- | --- |
| real time, s | 92.9, 101.8, 101.5 | 64.9, 74.3, 71.9 |
| before the storm, storm, drain, close (first run) | 13.4, 35.9, 39.3, 3.6 | 5.3, 28.8, 25.9, 4.2 |
| CPU time, s | 845, 908, 912 | 755, 774, 774 |

That is 1.4 times, for all changes of the product and the simulator together. The new run has 459 to 510 s of work, and keeps 8 threads busy on average. Its critical path was not counted.
In the drain, the links between channel peers put every cell next to every other, which brings the barrier back.

## Where the time goes

Seconds per 300 simulated seconds, on the first morning, with idle phones and before hubs and leaves:

| | `storm` | `storm`, peak | `ten-days` | `ten-days`, 12 threads |
| --- | --- | --- | --- | --- |
| real time | 4.4 | 18.0 | 6.2 | 5.2 |
| of that, serial: topology, clients, partition, samples | 0.2 | 0.7 | 0.6 | 0.5 |
| work in nodes and links, over all threads | 25 | 112 | 48 | 37 |
| critical path | 3.0 | not measured | 4.1 | 4.1 |
| threads that work, on average | 5.9 | 6.4 | 8.6 | 7.9 |
| what 2 hours allow | 2.5 | 2.5 | 2.5 | 2.5 |

At these daytime rates ten days would take 3.5 hours or more for `storm`, and 4 to 5 for `ten-days`, so the target of 2 is **not shown**. Nights and memory were not measured.
The preparation of `storm` took 67 s for 948 s of work. With 32 threads, the processes used about 16 cores: the rest of that is threads that poll for a task.

**The limit** is the critical path: the real time with unlimited threads and a free scheduler. [A patch](parallel-simulator.patch) on d77854bd counts it, with `CRIT=1`. It runs one window per task,
and starts each task at the latest virtual end of the tasks that may affect it, with their measured durations. The engine reaches 68 to 79% of that limit, and the limit misses the target.

The path consists of long inputs. In `storm`, on one thread, 27,000 inputs in 300 s took over 150 µs: one per window, and a third of all work. Kiosks had 86% of them, and about 40% of their time
was the shortest paths and components of the kiosk map. The town is about ten cells wide, so an input that lasts longer than ten ordinary windows stops all of it.
Shorter inputs at kiosks therefore gain more than any scheduler can.

## Resuming

A node's memory has no serialized form, and giving it one would add a second store format to the product for the simulator's sake. Replaying from the start saves nothing, and a forked process
survives no reboot. So a checkpoint is what a power loss of every device would leave, and a resumed run records that power loss. The checker judges the whole history, and needs no exception.
A resumed run equals an uninterrupted one only up to the checkpoint. On `storm --node-count 210 --duration-s 14400`, killed and resumed at 5,400 s, every promise was kept;
83.8% of the counter payments were on time against 84.2% uninterrupted, and 62.3% of the remote ones against 72.7%. Its state had 6.7 MB.

## Wrong guesses

- I expected that a town with 85% of its phones asleep would fall apart into independent components. Its kiosks form one, and they do the long work.
- I expected more threads never to hurt. On `ten-days`, 32 threads do 30% more work than 12 for the same inputs, and are slower off the peak.
- I expected new random streams to be harmless. They made `burst_on_a_slow_link_keeps_every_promise` fail, through a bug of the mesh that the earlier engine showed with 2 of 80 seeds.
