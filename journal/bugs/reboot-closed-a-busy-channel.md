# A reboot closed a busy channel between two relays (V14)

**Found by** a tester of [the early close](vendor-loses-voucher.md), which caused it.

**Symptom.** With a commit undecided for 48 days, a relay rebooted, reached the ledger before its peer, and closed a channel in regular use.

**Cause.** The time of the last exchange was only in memory.

**Fix.** The first exchange after a funding lock's expiry is stored.

**Rejected.** Waiting for a day of uptime: a relay that reboots daily would never close.

**Cost.** One write per expiry. A restored or upgraded store lacks the record, and can still close such a channel.

**Test.** `busy_channel_stays_open_after_a_reboot` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
