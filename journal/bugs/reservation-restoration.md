# A failed payment closed prepared reservations for good

**Found by** a tester of reservations: with automatic reservations off, a payment closed a prepared one, failed, and left nothing reserved.

**Cause.** Reopening passed the checks of a new reservation, so the switch stopped it. By the code, so did the budget of a wallet that had spent most of its money, and congestion. A restart lost it too.

**Fix.** The policy's record keeps each reservation that is closed for a payment, in the same write as the close. Once the payment has failed and the money is back, the wallet opens it again with what was left.
Only a later choice cancels that: turning the switch off, a close by either user, or a new reservation of the policy at that payee. Not closing while the switch is off was rejected: the wallet could not spend its money.

At first, reopening was one search, which an absent vendor or a restart ended. The record now stays until the replacement is open. The wallet searches up to ten times,
at intervals that triple from 5 s and at each boot. Endless retries were rejected: each costs funding locks on the radio.

**Tests.** `tests/wallet/prepared_funds.rs`, `reopened_reservations::reservation_is_reopened_when_its_vendor_returns`. **Cost:** the wallet's record has a new part; those of earlier releases load whole.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
