# A restored wallet's estimate counts a payout that it spent with another peer

**Found by** a tester of recent fixes, on real processes. **Open.** No fix was tested.

**Cause, by reading.** `sum_unspent_payouts` considers only missing generations with the peer of the payout, but one account funds all channels.

**Proposed fix.** Count no remainder while a generation is missing with any other peer.

**Test.** `restored_wallet_does_not_own_a_payout_that_it_spent_with_another_peer` in `tests/wallet/known_issues/owned.rs` passes only while the bug exists.
