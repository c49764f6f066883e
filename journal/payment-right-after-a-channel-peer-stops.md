# A payment that needs prepared money fails right after a channel peer stops (open)

**Found by** a code review of [the fix for channels out of reach](unreachable-money-in-the-policy.md).

**Symptom:** One of two channel peers has just gone off. A payment that the other channel covers only with its prepared money fails. No money is lost, and it can be paid once the mesh has dropped the link.

**Cause:** `sum_live_balance` counts the stopped peer's channel until its link times out, so `plan_release` closes nothing.

**Not fixed:** A [second release](batch-beside-a-channel-out-of-reach.md) follows a failed search only if the link has timed out by then and the payment has time left. An echo to every channel peer before a payment would add a round trip; it was not tried.

**Test:** `payment_takes_prepared_money_right_after_a_channel_peer_stops` in `tests/wallet/known_issues/prepared_funds.rs`, which is expected to panic.
