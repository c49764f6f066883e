# "You own" deducted deposits that the known balance never held

**Found by** a tester who ran real processes under load and faults, twice, in [an earlier fix](owned-money-from-one-source.md).

**Symptom.** A wallet restored from its phrase owned 40.00, and 0.00 once its peer had passed on the payout. A kiosk with 100.00 in its account learned of a later roster's
channel, in which it had 80.00, and owned 100.00. Both lasted until a ledger visit.

**Cause.** The deposit of each channel that only its peer has reported was deducted from the last known balance. The restored wallet had never read one, so the deduction
cancelled the payout. And `ledger setup` opens channels with new money.

**Fix.** The account is at least the payouts of such channels that cannot have funded a known deposit. The ledger signs the certificate of a channel that it opens with new money
in a second domain, and nothing is deducted for it. No format changes.

**Rejected.** Deducting only for a known proposal: a lost answer or an old disk has none, and the deposit would count twice. Deducting nothing after a restore: a payout that funded
another channel would count twice.

**Limits.** The roster certificates of release 0.3 have no such mark, so their deposits are still deducted. That figure is marked as estimated.

**Cost.** One signature check for each such channel at a boot, and up to two more when it is reported.

**Tests.** `wallet_restored_from_its_phrase_owns_the_payout_that_its_peer_passes_on` and `channel_of_a_later_roster_takes_nothing_from_the_account` in `tests/wallet`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
