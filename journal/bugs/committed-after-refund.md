# A refunded payment stayed `committed`

**Found by** a tester of the protocol, on real processes.

**Symptom.** The payee had refused a payment and its lock was refunded, but the payer kept saying "Do not pay again". It had since reopened its channel with that kiosk, or had a `channels.bin` from before an earlier reopening.

**Cause.** P9 needs the first-hop lock to be gone. The payer knew only the first hop's address, so it waited for every channel with that peer to resume or close.

**Fix.** The commit stores the channel of each lock, and only that one is tested. A payment that 0.3 committed has no such record, and keeps the old rule.

**Rejected.** Testing only the newest channel: the lock may be on an older one that an old channel list shows as open.

**Cost.** One small record per routed payment, written and deleted in commits that happen anyway.

**Test.** `refunded_payment_fails_although_a_later_channel_has_not_resumed` in `tests/wallet`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
