# What a carried route costs

## Problem

In a scattered town, most late payments wait for a channel's turn or are on their way to a relay. A kiosk of which the mesh had no news
cost no delay, so the routes went through the kiosks that nobody had met.

## Options

Another generator's towns, one run each, as percent of the ceiling that was committed and saved by the deadline. The `scattered` figures are
changes against the same build without the option, which reached 60 to 62 and 52 to 54. On `patchy` a point is noise. The options are last in 8df38a4.

| option | `scattered` | `patchy` |
| --- | --- | --- |
| none | | 59.0, 57.5 |
| **a kiosk without news is four times as far as the median hub** | +2.1, +1.8 | 58.4, 56.3 |
| twelve times | +2.5, +2.8 | |
| a kiosk that may be live costs half the age of its news | +0.5, +0.9 | 59.0, 56.8 |
| each end averages the news with its channel's measured time to a countersignature | +0.4, +0.1 | 59.4, 57.4 |
| a pending channel costs the time that it has been pending (on `patchy`, half of it) | +1.0, +0.7 | 59.2, 56.4 |
| the measured time, and half the pending time | -0.2, +0.2 | |

A model had promised 2 and 3 points for measured delay and load. We did not find out why they are missing; the likely cause is that reports
are carried too, and describe a turn that is over when a payer uses them. Only the charge for a kiosk without news was kept.

**A relay that chooses the remaining route** gained 5 and 4 points in that model, and 12 and 10 at 6,300 nodes. It was not built: the relay
would have to know the payee, which the onion hides. That is the price of the onion in a scattered town.

## The cost of a query

Pricing a graph asked the mesh about each node, and each answer scanned all links. `Mesh::estimate_paths` sorts the links once. At a kiosk with 500
links, 500 estimates take 108 µs, against 373 µs one at a time (test build).

## Busy and narrow channels

On `scattered` at 1,575 nodes, a lock waited 162 s for its turn between two kiosks, and 63 to 81 s on other inner hops. Counting such a channel 1.5 times gave about 4% more commits in the first 48 minutes.
On the other generator's town, a higher charge for scarcity, a lower one for the last hop's carry delay and wider channels for funding locks gave 2 points together with a headroom of 8 for payments.
With a headroom of 5 and one more retry of funding locks they gave nothing, and cost the first town a point. They were not kept.
A hedge after 1.2 expected delays, not 2, gave 0.1 and 0.7.

In the model, knowing every phone with channels to two kiosks gains 9 and 7 points on the first town, and a fifth of them 3.5 and 2.4. The backbone fills the table there, so that was not built.

Remote payments on `patchy` stayed at 78 to 80% when the first lock did not wait for probes in a partition, when a search resumed as soon as a missing key arrived, and when nodes ignored congestion. None was kept.
