# Payments per second through one relay

## Problem

The first run beside LDK gave 3,650 payments a second against 876 (4.2 times), and 1.19 ms of CPU per payment
against 3.55 (3.0 times). The target was 5 times.

The roofline is the cryptography that cannot be batched: the payee signs an accept and a receipt, the payer
verifies both, and the relay verifies the receipt. At 25 µs per signature and 50 µs per verification that is
0.2 ms per payment. Channel signatures and fsyncs are shared by all locks of a list.

The profile was flat. The redb commit took 30%, half of it in `fdatasync`; signature checks 19%; signing 5%;
growing encoding buffers 7%; HTTP 7%. So the fixed cost per commit mattered most, and that depends on how many
locks share a list.

## Changes

Each row adds one change to the row above. Three payers and three payees, 3 s runs on an idle 32-core machine.
Each cell is the median of three rounds, with the range; the variants ran alternately.

| change | payments/s, 110 in flight per payer | CPU ms per payment, 110 in flight | the same, 200 in flight |
| --- | --- | --- | --- |
| encodings sized before they are written | 3,499 (3,213 to 3,787) | 1.20 | 1.28 |
| 256 lock slots, not 64 | 5,666 (5,174 to 5,815) | 0.84 | 0.79 |
| the client reuses its HTTP connections | 5,687 (5,517 to 6,005) | 0.81 | 0.74 |
| 8 MiB of redb cache, not 64 KiB | 5,817 (5,669 to 5,968) | 0.78 | 0.70 |
| accepts are not signed (**rejected**) | 6,208 (5,786 to 6,249) | 0.65 | 0.63 |
| thin link-time optimisation | 6,094 (5,965 to 6,446) | 0.66 | 0.56 |
| fat link-time optimisation, one code unit | 6,662 (6,428 to 6,847) | 0.61 | 0.57 |
| LDK in the same rounds | 832 (753 to 881) | 3.52 | |

- **Slots** were the bottleneck, which the profile did not show. A settled lock keeps its slot until it is
  dropped, and a relay gives one sender three quarters of the slots, so lists stayed short.
- **The cache** was set to 1 MiB in the end, to bound a node's memory.
- **Unsigned accepts** would be safe, since the envelope already authenticates the payee and nobody else reads an
  accept. They gain 10 to 17% here and nothing on the radio, which did not justify changing rule P4.
- **One-phase commits** would halve the fsyncs. They were not tried: redb would then take a damaged last commit
  for a torn one and roll it back silently, and a node would forget a signature.

## What 256 slots broke

With 256 slots everywhere, the independent check wedged a channel on the radio. After a burst and a reboot the
state held about 500 locks, and the resume message of 100 kB could not cross a link that was up for 4 s in every
5. Of 1,200 payments 193 were saved, against 901 with 64 slots.

So 256 is the limit of a valid state, which both ends and the ledger must agree on, and how many slots a node
*fills* is its own policy: 64 over the radio, and all of them when its neighbors are on a local network.

## The result

The final code misses the CPU target by a hair, at 4.9 times.
Unsigned accepts would close that gap.

## Payments that fail at start-up

About one benchmark payment in 100,000 ends `failed` at its deadline. The first guess was a collision of mesh topics,
which lets one accept supersede another. It was wrong.

One of 104 runs with `history_log` on showed four such payments. All had started in the nodes' first 20 ms of paying.
Their locks reached the payee, which accepted them, and the payer never committed, although thousands of later
payments of the same pair succeeded. No topic had collided.

By the code, an accept that is sent while the mesh knows no route is repeated after 30 s (`HELD_TIMEOUT`), unless the
mesh reports that the path has returned. That is just past these payments' deadline. Where the held copies were lost
was not traced. The likely fix is to treat any authenticated message from the receiver as that report. It is not
built, since it changes retransmission in every town and needs its own measurements.

`handle_live_message` has done that since. After 40 restarts of a payer, its kiosk and the payee, 400 of 400 payments that were started as soon as the APIs listened were saved.

## Phones as payees, and a regression in 0.2.0

Single runs of 3 s on 8 cores, 110 payments in flight per payer.

| build | kiosks as payees, payments/s | phones as payees |
| --- | --- | --- |
| before both changes | not run | 316 |
| no probe within 1 s of an accept | 1,734 | 1,794 |
| and no scan of the timers (medians of three runs of 5 s) | 3,468 | 3,180 |

**Probes.** Every payment to a phone's address waited for a probe, and a relay forwards 200 a second. The rest
were dropped and repeated after a timeout. A higher limit would let one peer fill a radio link with probes, so the
payer now takes an accept in the last second as proof that the phone is reachable.

**Timers.** The kiosks' rate was then a third of 0.1.0's, while LDK's had not changed. `perf` showed a third of all time
in B-tree searches under `handle_live_message`, which was new with replication. It visited every timer of the
sender for each message, and a timer outlives its answer by 2 s, so a busy payer has thousands. It now runs only
if a message to that sender is carried. No simulated town has such a rate between two nodes, so none showed it.

0.1.0 had 5,239 at this concurrency, with link-time optimization, on 32 cores and a disk twice as fast. The two
versions were not timed on one machine, so how much of the remaining gap is the code's is unknown.

## A kiosk's reboot

The first version of `lab/scripts/kiosk_reboot.py` had only payments to the kiosk from phones in its range. They were on
time at once, in 0.1.0 too, so it showed nothing. The delay is in payments to distant channel peers: on seed 1, of 20 per
10 s, 5 and 11 were on time after the restart (0.1.0: 10 and 12; without a reboot: 16 and 15). The late ones were
classified as queueing, a stale address or a timeout, and most had routes of 3 to 6 hops, where 2 suffice. This is not fixed.

On seed 101 the first minute had 2, 7, 16, 16, 18 and 16 on time, against 13, 17, 16, 7, 12 and 15 in 0.1.0 and 104 in all
without a reboot. The loss now comes sooner and ends sooner, but is no smaller.

## Onions and one-time keys

They took the rate from 4.6 to 3.3 times LDK's. Curve arithmetic was over half of all CPU time. On 8 cores of an AMD EPYC, a fixed-base multiplication
takes 15 µs, a variable-base one 34, a verification's double-base one 33, and compressing or decompressing a point 5.

| multiplications per payment | fixed-base, before and after | variable-base, before and after | double-base | roofline, with the points' encodings |
| --- | --- | --- | --- | --- |
| payer | 5, 2 | 3, 2 | 2 | 0.19 ms |
| relay | 0, 0 | 2, 1 | 1 | 0.09 ms |
| payee | 7, 4 | 1, 1 | 0 | 0.12 ms |

Each row below adds to the one above. Three alternating runs of 5 s, 110 payments in flight per payer.

| change | payments/s | CPU ms per payment, median | the relay's part |
| --- | --- | --- | --- |
| before | 3,062, 2,975, 3,001 | 1.61 | 0.31 |
| each one-time key is derived once, and a channel's view opens no outgoing onion | 3,856, 3,529, 3,578 | 1.39 | 0.25 |
| a verification does not decompress R, and 64 decompressed keys are cached | 3,912, 3,826, 3,981 | 1.24 | 0.24 |
| LDK | 969, 883, 912 | 3.60 | |

A later series, with other changes of the mesh, gave 3,544, 3,300 and 3,621 against 835, 893 and 840 for LDK, and 2,809 before.

Reading the code found the repeated derivations, about 10% of the payer's profile and 20% of the payee's. Only the call graph showed the view, which
took 22% of the relay's time and 7% of the payer's.

Not adopted:

- Building the curve library without overflow checks gains 1 to 4% per multiplication.
- A table per hop key would make the payer's two key agreements fixed-base, and save 38 µs of about 500. It takes 30 kB per key.
- Batch verification accepts some signatures that the ledger's strict verification rejects, so a relay could hold a proof that does not pay.

## Release 0.5

The rate is [that of 0.4](release-0-5.md#throughput-through-one-relay). A profile of 7b0c8685 on a busy machine was flat: key agreements took 11%, the store's commits 11%, verifications 10% and fixed-base multiplications 7%.
No repeated work had over 2%, so nothing was changed. The curve library's AVX-512 backend would [shorten two of those](node-computation.md), and stays off because it had returned wrong points until recently.
