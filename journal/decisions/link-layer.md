# The link layer

## Problem

A payment crosses about 40 radio links. At 1% loss per frame a third of all messages would be lost, and
a dead link swallows frames for 2 s before the driver reports it. The deadline at a counter is 5 s.

## Decisions

| decision | alternative | effect |
| --- | --- | --- |
| Acknowledge and retransmit on each link | end to end only | A loss costs about 41 ms instead of a 2 s timeout. Calculated; the alternative was not built |
| Declare a link stalled after 2 to 6 silent timeouts, and reroute its packets | wait for the driver | About 0.1 s instead of 2 s, or 5 s in `harsh-radio`. Calculated |
| The two hellos acknowledge each other | an acknowledgement for each | 15% fewer frames, measured together with narrower searches. Most contacts carry nothing else |
| At most one discovery or upkeep frame in the driver's queue | fill its 4 slots | That queue is first in, first out, so a payment waits 17 ms at most instead of 68 |
| Fair queueing by ingress link | by source address | A sender can invent addresses, but not links |

## The limit of a queue

Each class had 24 KiB per link, 0.8 s of the default radio. Over plain UDP, one commit with 200 payments
in flight released more than that. The excess was dropped and waited for its 2 s retransmission, and
throughput fell from 6,000 to 1,100 payments a second.

A larger limit for a large MTU was rejected: a slow radio with 1,500-byte frames would queue for many
seconds. The limit is now half a second of what the link sent during its last backlog, from 24 to 384 KiB.
With 256 payments in flight, three runs gave 6,164, 6,317 and 6,615 payments a second, with no failure.

## What went wrong

- The guaranteed share of bulk traffic was one frame per 48 kB of resolutions. That is twice a full queue,
  so we assumed that no resolution could wait for two. With `pre_storm_s = 0` one did: fair queueing lets
  other flows pass a long flow's last packet. The share is now withheld while any queued resolution has
  already waited for a bulk frame.
- A hello of an earlier session could leave the two ends with different sequence numbers for as long as
  the link lasted. A link that sees an impossible acknowledgement now starts a new session.
- Fragments belong to one link. With 256 lock slots a resume had 100 kB, and never crossed links that lasted
  4 s. Reassembly across links was not built; a node fills 64 slots over the radio instead.

## Not built

Splitting a lock in two packets would pipeline it across links. By calculation that saves 4.5 ms per link,
about 13% of the median payment, and adds a fifth to the lock's bytes. Bytes limit the town's capacity, and
the median already meets its target. Relays [later](cut-through.md) forwarded fragments instead.
