# Payments without agreeing clocks (P3, L5)

## Problem

A lock had one absolute deadline, and every node compared it with its own wall clock. On real processes a payer
45 s slow got `clock`, a kiosk that booted at 1970 could not pay, relay or receive, and a ledger that had once run
ahead failed every payment for as long as its lead.

The deadline did two jobs. It fixes the claim expiry, which must be a date on the ledger's clock but may be days
off. And it tells relays how long the payer still waits, which needs seconds but no date.

## Options

Only the last was built; the others were rejected by reasoning.

| option | why not |
| --- | --- |
| Widen the comparison to 15 days and nothing else. | Relays choose between a live path and carrying by the time left, and would hold dead locks for days. |
| Synchronize the clocks through the mesh. | A phone with one channel cannot tell which of the two is wrong, and a liar would move everyone's deadlines. |
| Put the time left into the signed lock. | It changes the hash of every stored state, and a retransmission could not update it. It also misses the minutes in which a walker carries the message. |
| Let the mesh add up the age of a message, as delay-tolerant networks do. | Every carrier could falsify it, and it misses the time in a paused receiver's socket. |
| Send the time left beside the lock, per hop, and estimate the transit from the two monotonic clocks. | Chosen. |

## How it works

An update that adds locks carries its sender's uptime and each lock's time left, in tenths of a second: about 8
bytes, and 1 on other updates. The receiver's clock minus that uptime is a constant plus the delay, so the fastest
message so far gives the constant. Two corrections came from thinking through long runs:

- Crystals drift. At 50 parts in a million a fixed minimum is 43 s wrong after ten days, and every short payment
  would look late. The minimum therefore ages by 200 parts in a million.
- A virtual machine's monotonic clock can stall. Two messages in a row with the same delay reset the minimum.

The first version stopped there, and broke the lock bound. Until one message of a boot has been fast, the estimate is too
short by that message's whole delay, so a relay held an unsigned lock 10 s past its deadline in the fault search, and
longer where locks are carried. The sender now also says what the receiver's uptime was at least, which bounds the delay from
above. A date that lies between the two bounds decides. A wrong clock can therefore move a deadline only within what the
monotonic clocks leave open, and never that of a lock with under a minute left, which no relay holds for more than 3 s.
One seed in 10,000 was still late by those 3 s, so such a lock now waits 1 s once its date has passed.

The date in the lock has a tolerance of 15 days: 7 for each of two nodes, and one for the ledger. A relay is safe as
long as a new lock's claim expiry is more than 30 days after the last time that the ledger signed, and it now is at
least 75. The price is that a dishonest payer can freeze its own path for 15 days longer.

A relay that reboots forgets the time left of the locks that it has signed, and falls back on the date. With wrong
clocks that can cost one attempt.

## Checks

All 256 combinations of four nodes at -7 days, +45 s, +7 days and 1970 pay, a week after the last ledger visit. The
`clocks` model now fails if a lock is refused for its date.
