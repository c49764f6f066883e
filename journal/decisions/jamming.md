# Floods of packets, replicas and locks

## A mark for replicas

**Problem.** One device can give each neighbor replicas that nobody purges, and honest nodes then multiply them.

A limit per source needs a signature and a credential in each replica: 160 bytes on about 300, and it would name the payer beside the payee. So each node polices its neighbors
instead, as a DiffServ edge does, and the mark travels with the replica.

Points of on-time share that the other payments lose in the first 300 s of `port-halder` (1,260 nodes, seed 1), counter and remote:

| design | one phone | one kiosk | 2% of the nodes |
| --- | --- | --- | --- |
| marked replicas are evicted first and get only spare bytes | 61, 59 | 59, 50 | |
| kiosks also route them at a fixed rate, in the class of replicas | 0.4, 0 | 0.4, 17 | 41, 51 |
| a connected town does not spread them (single devices: all 900 s) | 0.1, 0 | 0.6, 0 | 36, 50 |

The stores were never the weak point there: kiosks sent every junk replica across the backbone in the class that it claimed.
Without an attacker the marks cost nothing measurable in `scattered`: remote payments were 53.0% on time with them and 50.7% without at 630 nodes, and 52.3% both ways at 420. Larger towns were not compared.

Locks alone cost little: 0.1 and 1.0 points from that kiosk, 0.3 and 0.3 from the phone, since each incoming channel already had a share of slots and funds.
One-time keys let a funder escape the cap per funder, so a kiosk now also caps the funding locks from one phone's channel. The same cap on a kiosk's channel would
lower what all of a vendor's customers can reserve, since they arrive through few channels.

## Where the damage of a stronger jammer comes from

The double of d44127e also floods routed packets. Each part alone, in the same 300 s. Until the last section, figures are single runs, as points of
counter / remote payments lost. One payment is 0.4 / 1.0 points, and that much is noise.

| the jammers send only | one phone | one kiosk | 2% |
| --- | --- | --- | --- |
| searches, or replicas | 0.4 / 1 | 0.4 / 1 | 0.4 / 1 |
| locks | 0.4 / 1 | 2.6 / 2 | 26 / 34 |
| packets for real kiosks, which cause no lookup, report or replica | 35 / 15 | 69 / 68 | 89 / 87 |
| packets for unknown phones | 72 / 73 | 81 / 80 | 89 / 88 |

So queueing alone suffices, and amplification doubles what a phone can do.

## Rate labels

These designs were rejected on paper:

- **An allowance earned by proofs or return traffic.** Two colluders earn it, and so does one device that writes to its own second address.
- **A token bucket per neighbor, and a mark.** A jammer stays below it on each of its links. Those merge at an honest kiosk, whose traffic is then marked as a whole.
- **Pushback.** A false request would throttle the town from one link.
- **Path identifiers.** They cost a byte per hop, and locate the payer.

The chosen label is that of core-stateless fair queueing, checked at every hop (`meter.rs`). It costs no byte. It depends on no reply and no destination, so collusion gains nothing.
Without the locks:

| design, each on top of the last | flood | one phone | one kiosk | 2% |
| --- | --- | --- | --- | --- |
| one level of excess, served last | d44127e | 1.3 / 1 | 18 / 5 | 7.5 / 10 |
| the wait of excess packets signals congestion only to their own sources | d44127e | 0.4 / 0 | 10.5 / 2 | 7.0 / 9 |
| seven levels, the lowest first, and half the quota of `Resolve` | d44127e | | | 1.8 / 1 |
| the same | also small packets that fill every label of five classes | 3.4 / 7 | 11 / 18 | 27 / 63 |

Against the second row, a phone cost at most 1.3 / 1 with junk for real kiosks, for the top vendor or for the top eight. The last row's flood is now in the double.

What failed:

- A window of 30 s lets a whole quota arrive at once: 19 / 14 for 2%. One of 2 s makes single honest packets heavy: 11 / 4 for one phone.
- Smaller quotas for `Resolve` and `Lock` help against many jammers (21 / 22), but a quota of 1/16 for `Lock` took another generator's honest `burst` town from 84% to 82% at the counter, and 1/32 to 72%.
- Ordering by label within the quota too changed nothing.
- Without a further allowance, honest `Resolve` packets in `burst` waited for 164 bulk frames. With 3 s of airtime they still did, and with 10 s for one.
  A jammer gets those 10 s on every link too, which costs 6 to 20 points of remote payments in the first 300 s.
  On a later build `burst` needed 20 s, which cost another 3 points at the counter against the kiosk and 5 against 2%. **In `disbursement` one still waits for 53 frames.**
- Excess packets that took no detour around a long queue, with 1/16 for `RemoteLock`: 69.2% of the remote payments of `disbursement`. With detours, 1/8, and
  a deferred list promoted without a congestion signal, 72.9%. Runs of like settings differ by 2 points there.

What remains: a label never falls, and each merge with the `d` links of a jammer multiplies it by up to `d`. Among 25 jammers, a fifth of the transmissions of honest locks were excess.

## Ranks for locks

A share of slots per incoming channel made honest locks wait behind the jammers' from the second hop on. A lock now carries a rank that is raised like a label, and the last quarter
of the slots is for low ranks. Locks alone then cost 1.7 / 0 from the kiosk, and 10 / 12 from 2%, behind whose first locks honest ones reach ranks of 3 to 11.
Reserving half of the slots and counting a kiosk's locks a quarter each gained 4 more points. It was dropped, since it lets one kiosk fill a channel and leaves a batch 24 slots.

## Replicas in a scattered town

The quota per neighbor became the same meter. Remote payments on time in `scattered` (630 nodes, a storm of 900 s, 150 payments) against one phone without locks; 33 to 39% without it:

| meters | junk | % |
| --- | --- | --- |
| one per neighbor, and a total | epidemic | 27 |
| the same for each spread (chosen) | epidemic | 35 |
| the same | every spread, toward real kiosks, as in the double now | 12 to 15 |
| a window of 10 minutes | the same | 11 |
| no total | the same | 1 to 4 |

A carrier hands over at once what it has collected, so every hop raises the labels of junk and honest replicas alike. When an oracle exempted the honest ones, the first row was 37%.
A jammer looks like a busy carrier there. We found no remedy short of a signed source.

## Results

```sh
lab/scripts/dishonest_devices.py port-halder --faults jam --placements phone kiosk many --out out/jam
```

Points of counter / remote payments lost, from 93% / 88%. Each is one run of seed 201, with no violation. **The targets of 1 point for one device and 3 for 2% are missed.**

| | one phone | one kiosk | 2% |
| --- | --- | --- | --- |
| before, with the double of d44127e | 50.3 / 30.8 | 61.2 / 63.8 | 92.5 / 86.9 |
| 4e625e7, with its stronger double | 1.3 / 0.0 | 10.8 / 2.8 | 43.8 / 40.3 |

The start of an attack is worse: in the first 300 s of seed 1, with an allowance of 10 s, the kiosk took all counter payments from 90% to 64%.
In `scattered` at 420 nodes (seed 1, a storm of 900 s, 100 remote payments), one phone takes 41% to 6% without labels, and 39% to 22% with them.

On-time shares of another generator's honest towns, counter / remote, one run each. The last column also has unrelated changes.

| | just before the labels | b8e5020 | later |
| --- | --- | --- | --- |
| `burst`, until 1,700 s | 87.2 / 47.7 | 86.4 / 47.8 | 86.3 / 55.5 |
| `disbursement` | 92.2 / 73.7 | 90.9 / 69.0 | 92.5 / 70.9 |
| `lossy` | 88.9 / 86.8 | 88.3 / 86.8 | 89.0 / 87.6 |
| `thin` | 80.2 / 85.6 | 80.3 / 86.5 | 80.4 / 86.5 |
| `patchy` | 25.0 / 78.6 | 24.3 / 80.4 | |

## The state of a full channel is excess

A resume of 48 kB exceeds the quota by itself. Paced as bulk, it did not cross a link within a contact of 3 s, and in one of 24 seeds the channel did not resume in 250 s.
A timeout that grows with the message's size made that seed pass, but only by chance, and was not kept. Excess `Resolve` packets above 16 KiB now use full frames while
their airtime allowance lasts. The channel then resumed in all of 90 seeds, although three saved under half as many payments as the others.
