# Probe before locking, or lock at once

## Problem

No clock refunds a lock, so one that is signed toward a flat phone holds its funds until that phone returns.
On `port-halder` (seed 2, 60,000 payments an hour), the first lock of a counter payment took over 2 s on 0.06%
of the hops between kiosks, 2.7% of those from a kiosk to a phone, and 5.7% of the first hops between phones.
A probe holds nothing, but waiting for it crosses the route once more.

## Options

1. **Lock at once** (`routing.probe_risky_routes=false`).
2. **Always probe first** (`routing.probe_first=true`, last in e099bb6).
3. **Probe risky routes.** A counter payment locks at once and probes alternatives meanwhile. A remote payment
   waits for a probe. A partitioned town sends none.

`port-halder` with 1,260 nodes and 30 minutes, mean of seeds 3 to 5, at 26df817:

| option | counter on time | remote | median counter receipt | of the roofline | payment bytes per hop |
| --- | --- | --- | --- | --- | --- |
| 1 | 85.1% | 82.1% | 0.81 s | 1.36 | 1,152 |
| 2 | 85.6% | 82.0% | 1.09 s | 1.83 | 708 |
| 3 | 85.5% | 82.5% | 0.80 s | 1.36 | 927 |

At full size and 60,000 payments an hour (seed 2, an earlier version of option 3), option 3 beat option 1 by
89.89% to 89.44%, with 883 against 978 bytes per hop. Probes count as overhead: the 10 s windows within 5% fell
from 99.38% to 99.16%.

Where walkers carry the messages, a probe does not arrive, since it is never taken into custody. On `islands` with
630 nodes (seed 1, 20 minutes of payments, c17605f), option 2 saved 4.1% of the ceiling by the deadline and locking at
once 51.0%. At most 0.04% and 9.2% of the capacity was locked. Carried probes were not built.

Option 3 was chosen: it has the share of option 2 and the latency of option 1.

## Variants

| variant | result |
| --- | --- |
| a counter payment waits for a probe when the payer's balance cannot fund a second lock (with 6 probes and a constant hedge delay) | 89.82% against 89.89%; dropped |
| no grace period between a confirmation and the second lock | random graph: 83.1% against 83.6%, and 7% more bytes; dropped |
| a remote payment waits 15 probe rounds, not 4, before it locks unconfirmed | 32.5 against 34.2 kB on the radio per saved payment, at equal shares. In a 7-minute run of a thinly connected town, remote payments lost 2 points. 12 rounds were chosen |

The first long wait saved only 82% of the `aid-truck` burst's ceiling within 2 minutes, against 94% with a short
one. The probe interval grew from the payment's start, including the time for which the burst had deferred it, and a
probe that was queued for over 10 s was ignored. With both fixed and a spread of 60 s, it saved 95%.
