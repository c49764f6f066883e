# A voucher on two reservations was paid on only one

**Found by** a tester of the core, on real processes.

**Symptom.** A voucher of 10.00 drew on reservations A and B. The vendor paid it, ended A with the claim, and lost `data/` before B was redeemed or the receipt had arrived.
It then refused the repeated commit on B, which ended at 0. The payer learned A's claim from its channel and showed `saved`; the vendor had 4.00.

**Cause.** A claim was passed to its other draws only from active records, and a recovered lock that has ended is finished at once. And a closed draw counted as proof that the voucher was unpaid.

**Fix.** Finished records are sources too, at both ends. That is not enough if a relay has dropped A's lock while the claim is still on its way upstream. So a commit waits while
*another* of its draws is closed. The funder's first hop on that one decides: it ends with the claim, which pays all draws, or without it, which fails them.

**Rejected.** Reading the finished records for every voucher, which is a store scan per sale. They are read only when a lock is recovered without a record.

**Cost.** Such a commit fails after the closed reservation's end has reached the funder, and only then do the others start to close.

**Test.** `voucher_on_two_reservations_is_paid_whole_although_one_has_ended_before_the_disk_loss` in `lab/conformance`, and `tests/wallet/voucher_draws.rs`, in which release 0.3 pays 24.00 of 40.00.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
