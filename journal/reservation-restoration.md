# A failed payment closed prepared reservations for good

**Found by** a tester of reservations: with automatic reservations off, a payment closed a prepared one, failed, and left nothing reserved.

**Cause.** Reopening passed the checks of a new reservation, so the switch stopped it. By the code, so did the budget of a wallet that had spent most of its money, and congestion. A restart lost it too.

**Fix.** The policy's record keeps each reservation that is closed for a payment, in the same write as the close. Once the payment has failed and the money is back, the wallet opens it again with what was left.
Only a later choice cancels that: turning the switch off, a close by either user, or a new reservation of the policy at that payee. Not closing while the switch is off was rejected: the wallet could not spend its money.

**Limit.** Reopening is one search for a route. If that fails, as when the vendor has left or a relay has no room any more, the money stays in the channel.
A restart during the search ends it too (`tests/wallet/known_issues/funds.rs`).

**Tests.** `tests/wallet/prepared_funds.rs`. **Cost:** the wallet's record has a new part; those of earlier releases load whole.

The on-time shares of three towns are in [the cost of the fixes](cost-of-the-fixes.md).
