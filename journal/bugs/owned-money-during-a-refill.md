# "You own" omits the account during a refill

**Found by** a tester who ran real processes under load and faults, in four runs.

**Symptom.** A wallet with an intact disk owned 999,674.44, then 15,446.26, and 0.2 s later 999,674.44 again. The low figure was marked as estimated. No money was lost.

**Cause.** The wallet got no answers from the ledger, so its peer passed on the outcome of their close. The ledger took its proposal for the next channel, but that answer was lost too.
The peer's next result said that the closed channel has a successor, before the successor's certificate arrived. For a missing channel, `estimate_account` assumes that its deposit
may have taken the whole known balance. In contact the certificate follows at once; otherwise the figure stays until the next contact or ledger visit.

**Not fixed.** No fix was tried: it was found shortly before the release, and the figure is a marked lower bound. The wallet could store the deposit of a proposal before it sends it,
but a restored wallet lacks that record, and [needs the lower bound](deposit-that-left-no-known-balance.md). The peer could instead send the certificate with the result, which changes a message.

**Expected to fail:** `wallet_owns_its_account_before_the_certificate_of_its_unanswered_proposal` in `lab/conformance`. No directed test runs it on real processes.
