# Two phones that had slept at the same time never used their channel again

**Found by:** two testers, of the power modes and of whole towns.

**Symptom:** Both phones relayed again, and a kiosk joined them. Every payment between them failed with `timeout`, and so did those of a third party over their channel.

**Cause:** A phone announced its wake only to the peers that it took to be awake, so neither told the other. Nothing pinged a leaf, and a refused lock sent it nothing.

**Fix:** A wake is announced to every channel peer, and as a ping to those that count as asleep, so the phone that wakes second learns of the first. That announcement can be lost, and a mesh without a kiosk has none.
So whatever is refused or put off because a peer counts as asleep also sends it echo requests: a lock with a short deadline, a probe, and the search of an own payment or quote. A peer gets at most one round in 10 s.

**Rejected:** Relying on the mailbox, which keeps only payment packets, and would deliver an announcement hours late. Periodic pings cost every kiosk a message for each sleeping customer.
A ping in place of the echo request starts no search where there is no kiosk.

**Cost:** See [the first request after a wake](request-is-judged-before-the-first-link.md), which was measured together with this change.

**Tests:** `sleep::phones_that_slept_together_use_their_channel_and_relay_over_it`, which also loses the announcements, and `sleep::phones_that_slept_together_know_each_other_in_reach_without_a_request`.
