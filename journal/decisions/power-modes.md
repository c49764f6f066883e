# Power modes and the mailbox

## Problem

In the target town, 85% of the phones are suspended except while in use. The node took every phone to be always on. So a phone that woke for a minute attracted routes and bundles and then stranded them,
and a payer waited for probes that a sleeping payee could not answer. A phone that is not suspended scans all day, for an estimated 12% of its battery against 3.45% in suspend.

## Options

All runs have seed 1, no drain, and one run each. The town is the second generator's `sleeping` (840 nodes), unprepared, with a day's timeout for the remote payments of its first 4 hours, cut at 8 hours.
The rows are cumulative, and the first is `66080115`.

| change | counter, % | remote, % (bound 79.8) | median phone, B an hour | radio kB per saved payment |
| --- | --- | --- | --- | --- |
| none | 66.7 | 46.0 | 7,213 | 793 |
| leaves that never relay, and a mailbox | 64.0 | 47.2 | 3,904 | 459 |
| an awake leaf relays as a last resort, announces its wake, and the router defers | 66.3 | 56.0 | 4,558 | 441 |

- **The guess that the mailbox alone would do was wrong.** It doubled the payments between two sleepers (9 to 17 of 47), and lost as many elsewhere. Traces showed first locks that left hours late, because the router
  waited for probes; routes through sleeping relays; and three hedges of each payment, which held its amount three times.
- **A leaf that never relays lost 2 points at the counter**: often the customer's phone is the only way from a neighbor's phone to a kiosk.
- **No rule that moves money changed.** A kiosk that accepts for its sleeping customer would save two of the five wakes, but the payer would then commit without the payee's word.
- **The mailbox is not on disk.** Senders repeat their messages at each wake, so a kiosk's reboot costs one more wake of each end.
- **The mesh's timers have no enum.** All of them can wait, so the node skips the mesh's one deadline while it sleeps.

## Result

The preset `storm` with 630 nodes and 2 days, before hub channels:

| run | counter, % | remote, % | remote with a day's timeout, % | median phone, B an hour |
| --- | --- | --- | --- | --- |
| first 12 hours, before the power modes and on the simulator's older engine | 70.0 | 61.1 | 57.6 | 13,110 |
| first 12 hours | 72.3 | 71.7 | 71.3 | 7,012 |
| whole, with the drain; all promises kept | 67.5 | 73.6 | 76.1 | 4,769 |

The whole run has no baseline. Its energy estimate is 3.66% of a battery a day for the median phone, 11.6% for the worst, and 11.9% for the median kiosk.
The scenario's suspends decide that, not the power modes: `sleeping` gives 3.81% before and after.

No phone is a leaf in `thin` (900 s), `lossy` (600 s) and `burst` (1,400 s), and their shares on time moved by -0.2, +0.7 and -0.2 points.

## When a phone stops relaying

`meshpay sim SCENARIO --random-batteries --set power.min_battery_percent=N` on the preset `scattered` with 420 nodes, for 5,400 s. N% of the phones are then leaves.

| leaves | committed by the deadline, % | if a leaf with an open payment waits awake for a carrier |
| --- | --- | --- |
| 0% | 78.3 | |
| 10% | 68.8 | |
| 25% | 52.2 | 68.7 |
| 50% | 28.8 | |

Each leaf costs about its share of the town's payments, since it is also missing as an end and as a channel relay. So the default is to relay, down to 20%, where phones enter their own saving mode; the first guess was 40%.
Where no live routes cover the town, a leaf with an open payment or lock stays awake for up to an hour, for an estimated 0.35% of its battery.

The last column also includes the idle phones of that day's mesh.

## An idle process

Voluntary context switches of all threads in 120 s, of a real node with one UDP neighbor and no API client:

| node | wakeups |
| --- | --- |
| before | 1,215 |
| a relay | 247 |
| a sleeping leaf | 0 |

Discovery lists the interfaces only when a beacon is due, and a sleeping leaf stops its link driver. The heartbeat that detects pauses runs only while an API connection is open:
no request can be older than its connection, whose age the kernel reports. A timer that the kernel cancels at a resume or a step of the clock marks a suspend. That last path has no test, since it needs a real suspend.

## Halving the bytes of a scattered town failed

The same `scattered`, cut at 3,600 s. A trace of a quarter of the bundles showed 200 copies of each among 420 nodes, and 36% of their bytes after the delivery. Bundles over 1,200 bytes were 4% of the bundles and 24% of the bytes.

| change | committed, % | median phone, MB an hour |
| --- | --- | --- |
| none | 65.8 | 4.28 |
| slack divided by the square of a bundle's size beyond 200 bytes | 62.7 | 3.49 |
| `reservations.enabled=false` | 68.2 | 2.58 |

On an earlier commit and until 5,400 s, a budget of 2 MB an hour saved 11% of the bytes and lost 12 points. Neither change to the mesh was kept. The largest item is the policy's: it opened 3,461 reservations for 667 payments,
and they pay only on later days. Bytes are not what costs the battery: the estimate fell only from 11.87 to 11.77% a day without them.

## What remains

- A payer's restart ends its uncommitted payments (P2). That is the largest cause of failure with a day's timeout in `storm`: 156 of 1,566. Storing the secret earlier changes the recovery rules, and needs the models.
- A relay reserves no funds for counter payments against deferred locks. They held at most 1.5% of the capacity in `storm`, and without the payments with a day's timeout the counter had 78.3% for 78.0%.
- The simulator reports the screen at the instant of a suspend, so a simulated leaf never gets its last 10 s, nor a check-in while it is suspended.

**Tests.** `lab/testnet/tests/testnet/power.rs`, `crates/mesh/tests/mesh/leaf.rs`, `tests/wallet/api/power.rs`, and the unit tests of `crates/mesh/src/mailbox.rs`.
