# A restored wallet's estimate counted a payout that it spent with another peer

**Found by** a tester of recent fixes, on real processes.

**Symptom.** A wallet with 60.00 showed an estimated 100.00 until its next ledger visit. It had spent 40.00 of a payout on a channel with another peer, and had replaced that channel.

**Cause.** `sum_unspent_payouts` considered only the missing generations with the peer of the payout, but one account funds all channels.

**Fix.** A payout counts for nothing while a generation with any other peer is missing, since no certificate or outcome orders the channels of two peers.
That alone would also drop what the ledger adds to the payout after the restore, such as a reservation that returns. No deposit can have taken that, so the first reported payout is stored and its increase counts.

**Cost.** One small record for each such outcome, until the next visit. The estimate is too low by what the missing deposit left in the account: 50.00 in the test.

**Test.** `restored_wallet_does_not_own_a_payout_that_it_spent_with_another_peer` in `tests/wallet/spent_payouts.rs`.

**What remains.** If the other channel has closed without a successor, no peer reports it, and [no figure is right](estimate-without-the-ledger.md).
