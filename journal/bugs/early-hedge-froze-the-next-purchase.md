# An early hedge froze the money of the next purchase

**Found by** a tester of the [early hedges](../decisions/early-hedges.md), on real processes. A purchase of 8.00 was saved after 0.6 s. Its hedge had been signed toward a phone that was off,
and held another 8.00 for minutes, so the next purchase failed with `no_liquidity`.

**Cause.** The hedge after 0.3 s takes a route that no probe has confirmed, whatever share of the wallet that locks.

**Fix.** A hedge is early only if the wallet holds three times the amount. A poorer one hedges when its lock is overdue, as before, and can then still freeze a second amount.

**Test.** `hedge_that_could_freeze_the_money_of_the_next_purchase_is_not_early`.

**Cost.** Such a wallet does not get the hedge's gain. The towns were measured before this change.
