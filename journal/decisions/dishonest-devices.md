# Dishonest devices that know the defences

**Problem.** The first doubles of the four faults only did what the defences expected. Stronger ones were written from the defences' code:

- `blackhole` also tells each lie that [prevented a detour](dropping-neighbors.md#a-neighbor-that-also-lies).
- `forge_routes` does the same, changes its offers every second, replays bindings as departures, and claims congestion toward 16 kiosks a second.
- `impersonate` also spreads replicas with the victim as their source.
- `jam` also sends 22 kB a second on each link in the class `Resolve`, toward unknown phones at random kiosks, and 50 searches.

They are in d44127e. The [last section](#with-reputations) has today's results, and [jamming.md](jamming.md) those of `jam`.

## First results

Change in the other payments' on-time share, in points. Each is one run of seed 201 with about 700 counter and 300 remote payments, and no
finished run had a violation. The targets are 1 point for one device and 3 for 2% of the nodes.

`port-halder`, 1,260 nodes: counter / remote, from 93% / 88%.

| placement | `blackhole` | `forge_routes` | `impersonate` | `jam` |
| --- | --- | --- | --- | --- |
| kiosk | -12.4 / -3.1 | -12.3 / -5.2 | +0.1 / +0.3 | -61.2 / -63.8 |
| phone | +0.1 / -0.3 | -0.3 / +0.3 | -0.1 / -0.3 | -50.3 / -30.8 |
| 2% | -21.5 / -9.0 | -32.9 / -62.1 | -0.8 / -0.3 | -92.5 / -86.9 |
| uncertified kiosk | -0.1 / 0.0 | -0.1 / 0.0 | 0.0 / -0.3 | -0.7 / -4.0 |
| uncertified phone | 0.0 / 0.0 | 0.0 / 0.0 | +0.1 / 0.0 | +0.3 / 0.0 |
| uncertified 2% | +0.3 / -0.7 | -3.4 / -31.7 | -0.3 / 0.0 | -3.1 / -7.7 |

`scattered`, 630 nodes: remote, from 46%. Only 1% of its counter payments are on time without an attacker. The rows of certified nodes
were measured before the limit below. An empty cell was not measured.

| placement | `blackhole` | `forge_routes` | `impersonate` | `jam` |
| --- | --- | --- | --- | --- |
| kiosk | -1.0 | -6.5 | 0.0 | -18.5 |
| phone | -0.3 | 0.0 | +0.3 | -28.0 |
| 2% | -1.5 | -22.6 | -4.4 | |
| uncertified kiosk | | -2.3 | | -11.3 |
| uncertified phone | 0.0 | +0.3 | +0.7 | -8.3 |

## Limiting neighbors without a credential

One uncertified phone with `jam`, in the first 150 s of `port-halder` (seed 1):

| case | counter | remote |
| --- | --- | --- |
| it sends only searches, only replicas, or neither | 91.9 | 77.6 |
| it sends routed packets, with no limit | 13.2 | 8.6 |
| the excess over a shared rate moves to the lowest class | 90.4 | 50.0 |
| that class also has a rate per link (chosen) | 91.2 | 77.6 |

Without the limit, the uncertified kiosk of the first table cost 61.1 / 67.3. Payments on time in another generator's honest towns, without and with it:
`thin` 884 and 884, `burst` 4,564 and 4,590, `patchy` 638 and 690, `lossy` 3,535 and 3,529 over three seeds.

The same limit cannot apply to certified neighbors, because a phone that bridges two districts carries all their traffic. Stopping their floods
needs a cost per source, which a packet that hides its source does not offer.

## What failed

- A kiosk that counted each neighbor's overdue packets against its timely ones, and from 3 on ignored its claims, lowered the `blackhole` costs to 6.3 / 2.4 for the
  kiosk and 13.1 / 2.8 for 2%. The double was not adapted to it, it also acts in honest towns, and in a town of 7 nodes it failed a counter payment under `jam`.
- A congested remote payment that locks after half its timeout without a probe's answer was on time in that town under `forge_routes`, but not under `blackhole` or `jam`.

## With reputations

[Reputations](dropping-neighbors.md#a-neighbor-that-also-lies) soon avoid a device that drops everything, so the doubles were adapted again. `blackhole` now drops every
packet that needs no proof and a sixth of the others, claims congestion in the rest, and passes on the proof of a copy as its own. `forge_routes` also keeps its offers for 17 s.
On seed 2, dropping a third cost 2.0 counter points, a sixth 4.8 and a twelfth 3.3.

```sh
lab/scripts/dishonest_devices.py port-halder --out out/port-halder
lab/scripts/dishonest_devices.py scattered --out out/scattered
```

Seed 201 as above, with the rate labels of [jamming.md](jamming.md), and no violation. Without those labels, the floods of 2% forgers alone cost 11 / 63 on seed 1.

| `port-halder` | `blackhole` | as in d44127e | `forge_routes` | as in d44127e | `impersonate` |
| --- | --- | --- | --- | --- | --- |
| kiosk | -0.3 / -0.7 | -0.6 / -0.3 | -1.2 / -1.7 | -0.4 / -1.0 | +0.1 / +0.3 |
| phone | +0.1 / -0.3 | | 0.0 / +0.3 | | 0.0 / 0.0 |
| 2% | -4.1 / -1.7 | -1.1 / -1.7 | -5.6 / -2.8 | -2.9 / -2.1 | -0.3 / -0.7 |
| uncertified 2% | 0.0 / -0.3 | | 0.0 / 0.0 | | |
| kiosk, seed 1, no drain | -1.9 / -0.7 | | -2.2 / -0.7 | | |
| kiosk, seed 2, no drain | -9.1 / -4.1 | | -6.5 / -3.7 | | |

| `scattered`, remote, from 47% | `blackhole` | `forge_routes` | `impersonate` |
| --- | --- | --- | --- |
| kiosk | -3.1 | -6.5 | -2.4 |
| 2% | -4.1 | did not finish in 20 minutes | -2.6 |

So the doubles of d44127e meet the targets on `port-halder`, and the adapted ones miss them. What remains:

- A relay that drops a sixth looks like a congested one. Stricter reputations took it from 4.8 to 3.2 points on seed 2, and cost an honest `burst` 0.6 / 1.5.
- Answers to queries, location updates and tables have no proof.
- Nothing changed for carried messages: ages and locations are not signed, and replicas have no proof.

**Expected to fail:** `dishonest_kiosk_delays_no_payment_past_a_short_deadline` in `tests/sim.rs`. Among six nodes, a kiosk that drops packets fails a payment with a timeout of 2 s, although an honest radio path exists.
