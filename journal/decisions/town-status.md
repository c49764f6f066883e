# The town's status at a kiosk

## Problem

During an outage the manager could not see a dead kiosk or a full vendor. The budget was 1% of a link, also with 300 kiosks: 312 B/s at 250 kbit/s. Idle work also costs battery, and the simulator's time.

## Options

One query and its signed reply measure about 330 B on a link, with their acknowledgments. Only the last option was built; the other figures are computed.

| option | cost | why not |
| --- | --- | --- |
| Every member floods a record of about 100 B | 400 members at 1% allow one record in 2 minutes, on every link, for ten days | It runs while nobody looks. |
| Ask everybody at once | 132 kB, or 7% of a link for a minute | Over the budget. |
| Kiosks report their vendors' channels | No query to a phone | A kiosk sees only its own channel, and no unredeemed voucher. The vendor could not withdraw her consent. |
| **Ask on demand, one member in 2 s, and take liveness from the mesh's map** | below | Chosen. |

A minute at 1% leaves 62 B for each of 300 kiosks, less than one signature. So no design with a signed record per kiosk shows such a town within a minute. The map already holds which kiosks have a route, at no cost, and the round asks vendors first.
Names come from the ledger's roster: a stopped kiosk cannot state its own, and anybody could claim one.

## Result

| run | result |
| --- | --- |
| Four kiosks in a line and two vendors, as real processes | The killed kiosk and the full vendor, three hops away, are named after 10 s. That is the pause between two rounds. |
| 300 kiosks in a grid and 100 vendors, on a virtual clock. Two kiosks and ten vendors are off, and one link carries everything | 135 kB in 812 s: 167 B/s (0.53%), and 219 B/s (0.70%) in the busiest minute. |
| The same: until a stopped kiosk is `down` | 44 s at 3 hops, and 138 s at 38 hops. |

## Just after a boot

The first version took every kiosk without a path for `down`, so a kiosk that had just booted named all others. For 20 s after the boot such a kiosk is now `unknown`, and the round waits for its path.
With its stored map, a kiosk at the edge, in the middle or in the corner of the grid had all 299 paths within half a second. The rest is a margin for a radio's discovery and for a lost map, which were not measured.
A fixed time was chosen because no message says that a map is complete. A kiosk that is really off is named up to 20 s later, and only after such a boot.

## What stands in the way

- In the large town, the last vendor is asked after 3 minutes, and a round lasts 14. A subscription, by which a member reports a new problem to the kiosks that have asked lately, would shorten that. It was not built.
- A node is not told its links' rates, so the same round takes 1.3% of a link of 90 kbit/s, and 1.9% in its busiest minute.
- The grid has no loss, no payments and no relaying phones. The search for a vendor that has moved may cost more than was measured.
- The envelope already authenticates the reply. Its signature is a fifth of the bytes, and pays off only once records are passed on.
