# One link model, gateway threads and reliable sessions

## Problem

Every frame of 6,300 processes must pass through the link emulator with a p99 lag under 10 ms, on one
machine or several. The estimate before any code was "several hundred thousand frames a second at
peak". The measured load of `port-halder` is about 10,000 frames a second, with a peak of 140,000 to
155,000 in the seconds after time 0, when every radio link comes up at once.

## Options

| option | verdict |
| --- | --- |
| Shard the model by link, one socket per shard | Not built. `device_rate_bps` couples all links of a device, so the shards would need a second model, and the simulator and the cluster could then disagree. |
| One model thread that also makes every system call | Built; it is what a node started by hand uses. It saturates at 58,000 to 111,000 frames a second. |
| One model thread, and stateless gateways that batch | Chosen. The same gateway carries a remote machine's traffic. |
| TCP from each node | Not built. It needs 6,300 descriptors in the emulator, and its back-off after a partition is not ours to set. |

A frame costs three datagrams at the nodes: the frame, the credit and an acknowledgement. The model
itself is cheap beside them, so only the system calls are sharded.

`cargo run --release -p meshpay-emulator --example load -- 6300 RATE GATEWAYS`, on two 8-vCPU virtual
machines, one on a quiet host and one on a busy host. The load generator takes four of the cores. One
run each.

| offered frames/s | gateways | quiet: delivered, p99 lag | busy: delivered, p99 lag |
| --- | --- | --- | --- |
| 50,000 | 0 | 49,500, 0.1 ms | 49,700, 6.3 ms |
| 50,000 | 2 | 49,500, 0.3 ms | 49,500, 0.9 ms |
| 200,000 | 0 | 110,900, 6.0 ms | 70,900, 27 ms |
| 200,000 | 3 | 198,000, 6.0 ms | 191,900, 176 ms |

The rows without gateways flatter themselves: their lag has no probe, so it misses the time that
datagrams wait in the emulator's socket. The shortfall in delivered frames shows it.

A profile of the model thread under this load is flat. The largest entry is the model's binary heap at
15%, and decoding and encoding frames byte by byte takes 5%. Neither was changed.

## Why both directions are reliable

The scenario format promises that a sender is told as its queue drains. A frame that UDP loses on the
way to the emulator never returns its credit, and four such losses stall a link for good. Cumulative
credits do not fix the loss of the last frames. One go-back-N stream type, used in both directions,
does, and it also gives the pause rule: 64 KiB of frames wait in the stream of a stopped process.

## Batches between machines

The first version sent a batch whenever the loop had nothing more to read, on the theory that batches
grow by themselves under load. They do when the emulator is the bottleneck. Between virtual machines
the bottleneck was the network's cost per packet, which gives the sender no back-pressure, so batches
stayed tiny.

150 s of `port-halder` (seed 1, 6,300 processes); the simulator had 90.0% of counter payments on time.

| set-up | counter on time | lag p50 / p99 | retransmission timeouts |
| --- | --- | --- | --- |
| one quiet machine | 88.9% | 0.16 / 247 ms | not kept |
| 3 shares, unpaced | 78.6% | 3.9 / 755 ms | 50,886 |
| 4 shares, at most one partial batch a millisecond | 86.0% | 3.5 / 253 ms | 6,521 |

The last row also has one more machine and a newer node that sent 36% more frames, so it is not the
gain of pacing alone. In a run this short, the burst at time 0 holds well over 1% of the frames and
sets the p99.

## Lag

The time from a frame's due time to its `send` is easy to measure and too kind: it omits the gateways,
the network and every queue on the way in. Each frame is therefore charged that lateness plus the
round trip of the next probe, which the gateway routes through its own node-facing socket.

The emulator's and the gateways' threads ask for niceness -20. With hundreds of runnable nodes per
core they otherwise get a small share of it. Its gain was not measured alone.

## Collapse on a small machine

With a later node, which sends more frames, 6,300 processes on one 8-vCPU machine saved no payment at
all. The machine was saturated from the first pre-storm link on and had not recovered when the run was
stopped. A profile was flat: about 70,000 context switches a second, each into a process with cold
caches.

`port-halder`, seed 1, one run each; each row includes the rows above it.

| change | payments saved after 30 to 40 s | |
| --- | --- | --- |
| none | 0 | |
| The node's socket is registered for reading only (`strace` showed a second `epoll_wait` after every send). Batches are paced on loopback too, and a gateway does not wait on the nodes' socket between batches. | 0 | The wrong guess: the cost per frame was not the cause. |
| Nodes run at niceness 19 | 146 to 202 | 590,076 session timeouts and 14,015 frames dropped in 180 s |
| A timeout repeats one segment, not the window; kiosks run at niceness 10 | not kept | 197,396 timeouts and 720 frames dropped; counter payments on time fell from 76.2% to 73.0%, with a newer node as well |

The cause was scheduling weight. Niceness -20 weighs as much as 87 normal threads, and each core had
several hundred runnable nodes. The gateways got 10% of a core each, sockets with 8 MiB overflowed,
and the retransmissions of both layers kept the nodes runnable. Raising the nodes' niceness also needs
no privilege. It follows the number of nodes per core, so that a small test on a busy machine is not
starved by other programs.

Not built: lazy acknowledgements, which would save two of a frame's five datagrams but no wake-up of a
node; and a `timerfd` in place of Tokio's timer wheel, which wakes an idle node up to three times per
timer.

## Where the late frames are

`lag_windows` was added to find out. On a quiet 32-core machine, in three runs of 45 s, 159,000 to
176,000 frames were late in the first 10 s, when every radio link of the town comes up in the same
millisecond, and none after that. The burst is not staggered, since the simulator has it too.
Between virtual machines, 0.5% to 5% of the later frames are late as well, depending on the machines.

## A scattered town at full size

An hour of `scattered` with 6,300 processes on 8 machines had a p99 lag of 177 ms and 500 missed time
limits. Its outputs were lost. **No shorter run reproduced a violation**, so the causes below are inferred.
In the simulator that town sends about 41,000 frames a second after 500 s and 100,000 after 1,200 s.

6,300 processes on two 8-vCPU machines, with six times the payment rate, one run each:

| code | storm | lag p50 / p99 | the drain's contacts took | violations |
| --- | --- | --- | --- | --- |
| e78eebd | 180 s | 2.1 / 5.8 ms | 145 s | 0 |
| delayed acknowledgements, bounded vicinity records | 180 s | 2.1 / 7.9 ms | 155 s | 0 |
| also twice the gateways with batches 2 ms apart, and a drain that links kiosks first and waits for lag | 300 s | 3.5 / 8.6 ms | 190 s | 0 |

So these runs show no gain of any of those changes; the machines' speed varied by 40% between them.

The first quarter of an hour on 8 workers showed the likely limit. They were 80% idle, while the emulator's
one thread took 50 to 75% of a core, and the traffic was still to double. The link model was under a third
of its profile. The sessions' streams, their encoding and the system calls therefore moved to four shard
threads and a reader. Probes still pass through the model's thread, so the lag includes its backlog. The
drain used to wait only for the workers' run queues, which stay empty when the emulator is the limit.

| also tried | result |
| --- | --- |
| setting a node's `timerfd` again whenever its deadline moves later | 16% fewer wake-ups of phones and the same CPU time, on two different machines; not kept |
| pinning the emulator to one core | no change |

In the simulator's drain, where all contacts start at once, the town sends 2.5 million frames a second:
537,000 replicas, 211,000 vicinity records and 99,000 map updates among them. Channel peers form an expander,
in which five hops reach every kiosk, and each vicinity record made each kiosk recompute its routes and retry
all its packets. Both are now bounded. On four seeds of another generator's `patchy`, the on-time shares were
20.2% at the counter before and after, and 58.8% and 58.1% for remote payments.

With 3,150 nodes on one address, the close waited 45 s for the ledger while 13,000 connections to it were in
TIME-WAIT, probably for lack of ports.
