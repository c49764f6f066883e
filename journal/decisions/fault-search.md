# The fault search

## The problem

The model checks cover the protocol's rules. They leave out the code around them: retransmission, the
link layer, queues, the store and the drivers. Those cannot forge a state, but they can wedge a channel
or hold a lock past its bound.

## The design

Each seed is a town of 3 to 10 whole nodes, and takes about 0.3 s. Crashes are aimed at writes and
messages, since a crash at a random time rarely meets a half-finished payment. Each seed draws the
strength of each fault kind, zero included, so that no kind always masks another. The judge is the checker of
every other run. Its false alarms, and three bugs from the first seeds, are in
[lock-bound-check.md](lock-bound-check.md).

## What it found later

All but the last are direct exchanges that outlasted their time bound.

| seed | cause | fix |
| --- | --- | --- |
| 146962 | After a restart during a pause, the ends of a link disagreed on sequence numbers for good. | Restart the link on an impossible acknowledgement. With this change alone, the seed passes on the old code. |
| 11308 | A 13 s pause of the neighbor was the link's first round-trip sample, so one lost frame cost 9 s. | Clamp the first sample too, and take one sample per stall. |
| 41996 | Acknowledgements that had waited for a paused node counted as round trips, and raised the timeout of its new links to 12.5 s. The seed failed only once the checker's bound for lossy links was shortened. | Take no sample after a missed timer. |
| many | Replays filled the links. | See below. |
| 304055 | Both ends of a channel lost their disks, which is outside the guarantee. Locks routed toward that channel waited for it, and the checker did not name that fault. | In the checker. |

## Replays: two mistakes

The link layer undoes duplicated frames, so messages of earlier boots rarely reached the protocol.
Commit 35017b5 therefore records what a node sends and plays it to a random node later, with a
probability of 0.2 or 0.6. At 0.6, a quarter of the seeds failed.

**The first mistake was to lower the rates** to 0.03 and 0.1 (3905d0f), on the argument that the links were
saturated. That changed the test instead of the system. Commit ac2147e restored them, after a fix to the node
(the challenge limit).

**The second was to trust the pass that followed.** With that fix switched off again, 600 seeds at 0.6
still passed. The fix for seed 146962 had landed in between: a replayed frame acknowledges frames that its new
link never sent, so the link restarted and dropped the recording. The search counted replays and delivered
almost nothing. It now clears the acknowledgements, and a test demands that a recording delivers its messages.

With working replays, all at 0.6 and from seed 200000 on:

| change | failed of 200 | failed of more | payment bytes that nodes created in the 200 |
| --- | --- | --- | --- |
| none | 50 | | 434 MB |
| only: equal challenges at most every 250 ms | 16 | | 129 MB |
| only: drop copies of handled messages | 23 | | 209 MB |
| both | 8 | | 81 MB |
| and a flow of weight 16 for own messages to the neighbor | 1 | 5 of 1,277 | 80 MB |
| and a rate limit on handshakes that arrive around a direct link | 0 | 11 of 2,000 | |
| and a share of one quarter for link messages while payments wait | 0 | 1 of 894; 2 of those 11 | |
| and data may share the queue slot that is reserved for acknowledgements | 0 | 2 of 2,000 | |
| and one data frame at a time after a queue delay of 200 ms | 0 | 0 of 2,000 | |

- I expected one of the first two changes to be enough. Each removes failures that the other leaves, so both stay.
- The handshake limit cured the seed for which it was written (200145), and did not lower the total. The
  other seeds failed for the next two causes.
- Those two were starvation bugs that need no replay. Registrations and queries had strict priority, and stopped
  a link's payments for over 10 s. Under a backlog in one direction, three acknowledgements were always queued in
  the other, which then sent no data for 15 s.
- Two earlier changes did not help against replays: on the code of 35017b5, 49 of 200 seeds failed without
  them, 54 with a flow for stored packets, and 48 with priority for a neighbor's locks.

## A lock index that was used twice

On d690436, 1 of 3,000 seeds (9200511) left a lock open for 1,878 s, until the relay's next boot. Both ends of a channel had lost their
disks, so a new lock took index 0, to which the forward of a lost lock still referred. The queue of resolutions had one entry per index. The
old forward's release took it, the relay skipped the new lock as decided, and the next list discarded the entry for its other condition.
In a test the same entry displaced a settlement. The queue is now keyed by index and condition, as that of funding locks already was. The
seed's history is the same until the lock's release, which comes after 1 s.

## What remains

The time bound of an exchange is computed for an idle link without reordering. The search also saturates
links and delays frames by up to 2 s, so the bound is met with high probability there, not by construction.
Before the last change of the table, 1 of 10,000 seeds at the search's own rates (300593) missed it by about a
second. A much longer search may find such a seed again.
