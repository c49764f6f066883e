# A restored end of a funding lock applies to one hop

**Found by** a tester of the [same fix for ordinary locks](restored-release-refunds-one-hop.md), in `lab/conformance` with a dishonest beneficiary. Open.
It was not reproduced on real processes: there the honest vendor waited for the funder, and was paid the higher total.

**Symptom.** Both hops of a reservation were pending at the ledger. The beneficiary ended the last hop with a claim of 2 cents, and the relay ended the first while the funder was away.
The ledger was restored to before both ends, and the beneficiary filed a claim of 4 cents for a voucher that the funder had committed. The funder paid 4, the beneficiary got 2, and the relay kept 2.

**Cause.** A restored end applies to one hop, and a filed claim to all. Only a funding lock's offerer can restore its end, and the funder had not seen it.

**Not tried.** Listing the ended funding locks that an account received in the ledger's statement, as for ordinary locks.

**Expected to fail:** `old_ledger::funding_hops_agree_if_only_the_relay_saw_the_lost_end` in `lab/conformance`. Its control is `funding_hops_agree_if_the_funder_saw_the_lost_end`.
