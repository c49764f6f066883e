# Power modes and the mailbox

## Problem

In the target town, 85% of the phones are suspended except while in use. The node took every phone to be always on. So a phone that woke for a minute attracted routes and bundles and then stranded them,
and a payer waited for probes that a sleeping payee could not answer. A phone that is not suspended scans all day, for an estimated 12% of its battery against 3.45% in suspend.

## Options

All runs have seed 1, no drain, and one run each. The town is the second generator's `sleeping` (840 nodes), unprepared, with a day's timeout for the remote payments of its first 4 hours, cut at 8 hours.
The rows are cumulative. The first is the session's first commit, on the simulator's older engine.

| change | counter, % | remote, % (bound 79.8) | median phone, B an hour | radio kB per saved payment |
| --- | --- | --- | --- | --- |
| none | 66.1 | 47.6 | 7,133 | 800 |
| leaves that never relay, and a mailbox | 64.0 | 47.2 | 3,904 | 459 |
| an awake leaf relays as a last resort, announces its wake, and the router defers | 66.3 | 56.0 | 4,558 | 441 |

- **The guess that the mailbox alone would do was wrong.** It doubled the payments between two sleepers (9 to 17 of 47), and lost as many elsewhere. Traces showed first locks that left hours late, because the router
  waited for probes; routes through sleeping relays; and three hedges of each payment, which held its amount three times.
- **A leaf that never relays lost 2 points at the counter**: often the customer's phone is the only way from a neighbor's phone to a kiosk.
- **No rule that moves money changed.** A kiosk that accepts for its sleeping customer would save two of the five wakes, but the payer would then commit without the payee's word.
- **The mailbox is not on disk.** Senders repeat their messages at each wake, so a kiosk's reboot costs one more wake of each end.
- **The mesh's timers have no enum.** All of them can wait, so the node skips the mesh's one deadline while it sleeps.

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

**Tests.** `lab/testnet/tests/testnet/power.rs`, and the unit tests of `crates/mesh/src/mailbox.rs`.
