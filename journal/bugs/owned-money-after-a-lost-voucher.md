# "You own" omitted a lost voucher, and was not marked as estimated

**Found by:** a tester of the clients' fixes.

**Symptom:** A payer with an old or empty store showed 50.00 instead of 46.00 as certain, while its vendor was off. A vendor showed 0.00 instead of 4.00.

**Cause:** The [mark](owned-money-from-one-source.md) ended once the channels had resumed, but a voucher reaches a channel only later.

**Fix:** The figure is also an estimate while an open reservation has no record, or its other end has not shown its total in this boot (V13).

**Rejected:** Marking it whenever the history is not complete. A loss is permanent, so the mark would be too.

**Tests:** `owned::payer_that_has_lost_a_voucher_states_its_money_as_an_estimate`, and the same for the vendor.

**Cost:** After a plain reboot, the mark stays until the other end of each reservation has answered. It delays no payment.
