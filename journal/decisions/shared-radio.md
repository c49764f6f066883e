# Links that share a radio

## Problem

Three seeds of the fault search exceeded a time limit on cdf1f41, all with a cap of 100 kbit/s per device. Every frame of the
exchanges in question was traced.

| seed | busy links at the busier end | the exchange's link got | the rest of the radio carried |
| --- | --- | --- | --- |
| 3005649 | 8 | 13% of the radio | payment messages of the top class |
| 5013269 | 8 | 12% | the same, and link messages |
| 5009147 | 5 | 24% | the same. Dozens of challenges were also queued ahead of the resume |

A message took about a second each way, and a resume needs eight in a row. Priorities within one link cannot help, and half of
the load is received, which a scheduler at the sender does not control.

## Options

| design | result |
| --- | --- |
| Pause replicas while a direct exchange meets a slow driver (cdf1f41) | all three seeds fail |
| A window of frames per radio | not built: it slows nodes whose links are independent, and ignores received frames |
| A flag that asks the neighbors to pause | not built: a sender already sees the receiver's queue in its own frames' delay |
| Each link pauses by the time that its frames wait for other links, with a target per class (kept) | the three seeds pass on cdf1f41 plus this change; 1,500 more seeds there and 3,000 on later code exceed no time limit |

A link subtracts the airtime of its own bytes and the wait for a Bluetooth connection event, both measured, so independent links
never pause. With eight flooded links, 8 kB for a neighbor take 1.5 s, and 3.7 s without the pause; the radio alone needs 0.3 s.

## UDP

A socket reports every frame as sent. With a slow shared medium behind it, all nine frames of each window timed out and were repeated,
and the links stalled for good: one receiver got 11 messages in 70 s. Pausing changed nothing, because a stall discards the round trips that
would have shown the queue. Now only the oldest frame times out, unless a later one has arrived: 288 messages.

## Duplicates on lossy links

Another generator's `lossy` town (6% loss), counter payments on time, seeds 1 to 4, before routing state was signed:

| | on time, % | median, s |
| --- | --- | --- |
| no duplicates | 88.0, 87.9, 88.6, 88.6 | 2.25 |
| urgent frames twice while the link has time (kept) | 89.8, 89.8, 88.7, 89.1 | 2.05 |

The median phone sends 2% more.
With the later, larger locks and probes, only the frames that a counter lock or a neighbor's payment waits for
are duplicated. Over the first 520 s the median is then 2.7 s, and 3.2 s with no duplicates.

## The airtime in a driver's queue

The pacer first allowed 100 ms where release 0.2 had 200, and the test of that limit was changed to fit. It matters only below 82 kbit/s. On another generator's `thin`
town at 50 kbit/s, seeds 1 to 3, counter payments on time were 65.7, 66.8 and 65.5% with 100 ms, and 66.9, 65.3 and 65.3% with 200. So limit and test are as before.
