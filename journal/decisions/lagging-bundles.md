# Copies that lag behind

## Problem

Each copy of a bundle followed its own best age. One that had waited for minutes began a new wave as soon as its holder walked toward the target, long after the message had arrived.
A purge cannot stop that, since it moves no faster than the copies ([replication](replication.md)). The waste grows with the town.

## Which copies matter

A throwaway model ran the rule over the contacts of `scattered --seed 811` at 6,300 nodes: steps of 1 s, no limits and no losses, and messages between the ends of the channels on shortest routes and between payers and payees.
It logged 2 million copies of 1,500 messages, and marked those on the path that arrived first. The table has the share of those in the least useful copies, as a boosted tree ranks them by one feature.

| feature | in 50% of the copies | in 70% |
| --- | --- | --- |
| **lag**: time plus age, less the lowest such sum on the copy's way | 2.2% | 9.1% |
| time since the best age fell | 4.8% | 22.1% |
| age less the best age | 6.0% | 23.2% |
| lag and the receiver's rate of contacts | 1.7% | 7.5% |
| all 18 features | 1.0% | 4.9% |

An age is about the time of the way back, so time plus age predicts the arrival. The lowest prediction is the bundle's *due time*. The tag's idle time now accumulates, which gives the due time without a new field.

## Rules, in the model

500 messages. The delay is the mean, capped at 1,200 s.

| rule | 6,300 nodes: delay, s | copies | 630 nodes: delay, s | copies |
| --- | --- | --- | --- | --- |
| as it was | 376 | 1,449 | 232 | 321 |
| as it was, with almost no slack | 405 | 1,062 | | |
| only a lag of at most 100 s | 434 | 309 | | |
| 200 s | 392 | 658 | | |
| 300 s | 377 | 981 | | |
| 150 s, and up to 600 s near the target | 389 | 593 | 234 | 238 |
| that, plus half of a phone's radius | 384 | 655 | 232 | 262 |
| 160 s, up to 640 s and half the radius, within the old slack | 386 | 653 | | |
| the same with 240 s | 381 | 921 | | |

More lag for nodes with few neighbors, for distant targets, or just after progress gained nothing for its copies. Nor did skipping neighbors with few contacts.
The old slack stays, because a link adds only 2 s to an age: the lag alone would flood a component of 80 links.

The model's ages were then rounded up on each link and updated only after a gain, as the real ones are. With 1,000 messages:

| rule, 6,300 nodes | delay, s | arrived in 1,200 s | copies |
| --- | --- | --- | --- |
| as it was | 371 | 91.5% | 1,300 |
| 160 s | 378 | 89.9% | 663 |
| 200 s | 377 | 90.1% | 764 |
| **160 s, and the origin's own progress sets a new due time** | 375 | 91.1% | 722 |
| so does the progress of the first two carriers | 374 | 91.2% | 801 |

## In the simulator

At 315 nodes without reservations, with 150 s and no exception for the origin: 107 copies of a message for 125, 14% fewer bytes, a delay of 138 s for 135, and the same share saved (50.2 and 49.8).
That town is too small for more. The gain of 44% at full size is the model's, and was not measured.

A budget that runs out now shrinks the allowed lag, and no longer the slack. With [the limits of a large town](replication-at-scale.md), shrinking the slack saved 43.2% of the ceiling, and both 44.1%.
Shrinking only the lag saved 45.7%, in a run that also evicted by lag. These differences are close to noise.

A narrow message whose copies have all stopped is still delivered by any holder that meets its destination, and its repeats get three times the lag.
