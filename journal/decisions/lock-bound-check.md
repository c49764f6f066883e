# Checking the lock bound without false alarms

## The problem

The bound says that after the deadline a payment's locks resolve in one payer-payee exchange and then
one exchange per channel, from payee to payer. A checker has to decide from a history when an
exchange has happened. If it counts too much, it fails correct runs, and people learn to ignore it.
If it counts too little, it can never fail.

## What counts as an exchange

| Option | Result |
| --- | --- |
| Any direct contact | Not built: a contact shorter than the link's set-up carries nothing. |
| A live mesh path | Kept as a figure only. The mesh is best effort: in `port-halder` (seed 1), 0.1% of 120,754 locks outlasted a live path on every channel of their attempt. As a rule, that would fail the run for routing delays. |
| A direct contact of a stated length | Kept. Alone it says little in a town, where channel peers rarely meet before the drain. |
| Three completed versions on the channel | Kept. It proves that messages crossed in both directions, by any route, so it works in a town. It found both instances of the real bug below. |

The bound is checked hop by hop, from the time at which the lock's receiver was actually able to
resolve it. That implies the end-to-end bound, and a finding names the one node that was slow.

## What the fault search found

Each rule had a passing unit test before the first real history existed. The first `village` and
`port-halder` runs were clean, and then 44 of the first 200 seeds of the fault search failed.

| Finding | Seen in | Whose fault | Fix |
| --- | --- | --- | --- |
| A pending state outlasted a long contact | 22 of 200 seeds | the simulator: it lost a link event after a very quick restart | in the simulator |
| A paused payer answered late | 3 of 200 | the driver: it timed the request from the end of the pause | in the driver |
| A node resumed below its peer's version | 14 of 200 | the checker: the peer had since lost that version with its disk | the requirement ends with the peer's disk |
| A relay released late, with no reboot since the lock was signed | 13 of 1,000 | the checker: a lock that arrives with the resume is recovered, however old the reboot | use the resume, not the time of the reboot |
| A relay released late, with no outgoing lock | 5 of 1,000 | the checker: the relay had signed one, and lost it undelivered with its disk | the relay waits until that loss |
| A rebooted relay needed upstream, downstream, upstream | 2 of 14,000 | **the protocol code**: it asked for the S5 fence only once the upstream channel was resumed | every channel is fenced right after its resume |
| A handshake took 33 s at 20% loss | 1 of 2,000 | the checker's exchange length | see below |
| A relay held an unsigned lock past the deadline | 2 of 12,000 | the checker: the relay's clock was 125 s slow, or rounded to whole seconds | 2 s of rounding; with a wrong clock, the next channel's exchange comes first, as the bound itself says |
| A lock was signed and never seen again | 2 of 12,000 | the checker: both ends crashed between a commit and its log line | the outcome is inferred from the balance |

Each fix to a rule has a test with two histories: the one that is now accepted, and the nearest one
that is still a violation.

## Wrong guesses

- The first exchange length allowed each message enough tries for a loss probability of one in a
  billion, at one round trip per try. It ignored lost acknowledgements and back-off. At 20% loss a try
  fails 36% of the time, and a stalled link probes every 4 s. Counting both moved the default link from
  13.2 s to 13.6 s, and that seed's link from 25 s to 92 s. On such links the check now
  relies mostly on completed versions.
- I expected every lock to appear in a reported state at both ends. One message can advance an end
  by two versions, adding and releasing a lock at once, so a resolution dates the lock too.

The [independent check](../measurements/independent-check.md) later narrowed several of these changes.

## What it does not check

A lock that is still undelivered at the deadline is timed from its arrival. Its delivery is covered
only by the rule that a direct contact completes a pending state.
