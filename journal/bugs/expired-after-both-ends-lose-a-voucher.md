# Open: a paid invoice expired after both ends of its reservation lost their disks

**Found by** the fault search: seed 101000431 at 4b9be34.

**Symptom.** An invoice was `paid` at 17.8 s and `expired` at 24.3 s. The checker reports `FinalInvoice`.

**Cause.** A voucher paid it at 17.6 s, and was not redeemed. The funder lost its disk at 19.1 s. At 22.0 s the vendor booted from a copy that held only the accept.
No copy of the claim was left, and the channel showed no payment. The funder, without a record, closed the reservation, which the vendor took as its answer (V13).

The two were also the ends of one channel, with no exchange between the losses. Both cases are [outside the guarantee](../../docs/promises.md#limits). The checker names neither, because it dates a voucher's payment by its
last answer, which precedes the losses, and applies its rule for an old invoice only to ordinary locks. It was given no further excuse, so such a seed still fails.

**What no fix can do.** Every node ends in the same state as after a lost commit, a wiped funder and a plain reboot of the vendor. The test asserts that. So no rule can answer `paid`.

**Not built.** The vendor could answer `unknown` in both executions, if the funder said that it has lost its record. With today's scopes of lost history, one customer could then make every earlier
invoice of an intact vendor `unknown`. It needs a scope per reservation, and the checker would have to accept `unknown` from a vendor that kept its disk. It would not cover a funder with an old copy.

**Expected to fail:** `paid_invoice_does_not_expire_after_lost_disks_at_both_ends_of_its_reservation` in `lab/conformance`.
