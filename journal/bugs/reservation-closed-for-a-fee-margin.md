# A payment closed a reservation that it did not need, permanently

**Found by** a tester of payments under load.

**Symptom:** After a payment within 5% of the free balance, the prepared reservation was gone, and its money lay in the channel.

**Cause:** A payment takes back enough for its highest fee, and only a failed payment had its reservations reopened.

**Fix:** After a saved payment too, each reservation is reopened whose amount a channel still holds. That waits until no payment has been saved for 5 s, because the next row of a batch may count on the money.

**Rejected:** Closing only for the real fee, which is unknown before the search. Reserving whatever is left after a payment that did use the money would leave the wallet no free cent.

**Test:** `saved_payment_reopens_a_reservation_whose_money_it_did_not_use` in `tests/wallet/reachable_funds.rs`.

**Cost:** One more funding lock, which may exceed the budget. No voucher pays that vendor until it is open.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
