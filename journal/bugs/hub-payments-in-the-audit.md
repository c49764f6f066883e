# The load audit did not know hub payments, and a hub's history missed a fee

**Problem.** A wallet opened a hub channel by itself during the short audit, which then reported a wrong fee, reservation and three accounts.

**Cause.** The audit was wrong. The payment of 102 cents locked 103 on a hub channel of 306, and showed a fee of 4: the hub's 1, and 3 for the relays under the reservation.
That share is rounded up for each payment, while the relays get the total's share rounded down (V1), here 2. The audit knew only the hub's cent.

## What the audit checks now

The API gives a reservation's fee, but not its route.

| option | verdict |
| --- | --- |
| Turn hubs off, or allow a few cents for each hub payment | No. Either hides a wrong cent. |
| Add the route to the API | Not needed, and a funder that loses its disk cannot give it. |
| List the routes that have the funder's fee, and require one choice of them to explain all accounts | Chosen. Fees differ by node, so few routes remain. |

A funder's `adjustment` must equal the rounding exactly. A hub may lose what its funder has not shown as redeemed only if both have lost their disks since the channel's first payment.
The workload never opens such a channel, but the wallets' own policy does.

## The bug that it found

With seed 4, a hub that had kept its disk listed an adjustment of 31 cents instead of 30, although every account was right.
A relay lists its fee when the settlement is countersigned. A hub ends the funding lock as soon as it has the close flag and has resolved every lock (H7), which can be earlier.
The final claim then paid the fee, and no entry showed it. The hub now lists those fees in the write that closes the channel.

Test: `hub_lists_its_fee_once_whether_or_not_the_funder_countersigns_before_the_end`.
