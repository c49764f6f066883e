# A vendor took a second voucher while the ledger held the claim of the first

**Found by** a tester of held claims, on the real engine: the first by reading, the second by random walks over 125 days.

**Symptoms.** Both need a voucher with two draws whose claim the ledger holds (V14f). The vendor loses no disk.

- A dishonest funder resumed the channel of the draw that expires later, closed it, and sent a second commit of 3 cents on the same total. The vendor paid it.
  The payouts then released the held claim of 13 cents. The vendor showed sales of 16 cents, and received 13.
- A funder without a record closed the draw whose last hop was already paid out. The vendor dropped its accept there, and the claim arrived later.
  It received the money, but reported a loss of history, and could show no sale.

**Cause.** Each virtual channel derived by itself whether the ledger might hold a claim: it is in its last 30 days, and its last hop is not caught up.
A held claim waits for the last hops of all its draws, so that test was false on one draw while the claim was held for another.
The ledger's condition did not help. It compares the lock's total, and the second claim had not reached the ledger.

**Fix.** Each draw stores the voucher that it has signed for the ledger. It takes no other voucher until it adopts a claim (V14g), and with several draws no abort or close counts while that voucher is accepted.
*Invariant:* the beneficiary signs at most one receipt that follows a given total.

**Tests.** `second_voucher_on_a_draw_of_a_held_claim_is_not_paid` and `funder_without_a_record_cannot_close_the_paid_out_draw_of_a_held_claim` each fail without their half of the fix.
The model `held-claim-two-draws` fails with the defect `VoucherBesideHeldClaim`, and failed without the second half.
