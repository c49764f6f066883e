# "You own" of a restored wallet lacked the payout before a refill

**Found by** a tester of [an earlier fix](deposit-that-left-no-known-balance.md).

**Symptom.** A wallet with 30.00 was restored after a refill. It showed 22.00, and 15.00 once an unspent reservation had returned, until its own ledger visit.

**Cause.** The estimate of the account counted nothing of a payout that could have funded a known deposit, however small that deposit was.

**Fix.** The account is at least the payout of any one channel that only its peer has reported, less the deposits of the other such channels.

**Rejected.** Adding up those remainders: one payout may have funded the next channel, and would count twice.

**Cost.** One more pass over those channels. The figure is still marked as estimated.

**Test.** `restored_wallet_owns_the_part_of_a_payout_that_its_new_channel_left` in `tests/wallet`.
