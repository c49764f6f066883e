# A reservation stayed open while its last hop closed

**Found by:** a tester who compared quotes with payments on real processes.

**Symptom:** 40 s after a vendor began to close its channel without the ledger, its customer's balance still offered the reservation. The quote passed and the payment failed.

**Cause:** The beneficiary looked at its last hops after a resume, a ledger visit, its upkeep or a message of the funder. The start of a close is none of these.

**Fix:** Before each commit, the beneficiary reconciles the reservations of every changed channel that is closing, and so asks their funders for the close (V7).
That one place covers the owner's request, the peer's notice and its close flag.

**Rejected:** Naming such hops in the echo reply. That corrects the quote, but leaves the money reserved.

**Test:** `close_of_the_last_hop_ends_a_reservation_without_the_ledger` in `tests/wallet/quotes.rs`.

**Cost:** One pass over a vendor's reservations for each change of a closing channel.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
