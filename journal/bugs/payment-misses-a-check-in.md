# A payment with a day's timeout missed the check-in of its sleeping payee

**Found by:** two testers of the clients.

**Symptom:** A payment that started up to about two minutes before the payee's check-in was paid only at a later one, by default 30 minutes later. It held no lock meanwhile.

**Cause:** A payer defers a payment only if most phones that it knows are leaves. Any other waited up to 100 s for a probe that a sleeping payee cannot confirm, and each refusal of the last relay excluded that hop for longer.

**Fix:** A relay answers a probe that nobody waits for with "asleep" if its next hop is a sleeping leaf. If that hop is the payee, a search with a timeout of 5 minutes or more becomes deferred, and locks at once.
A payer of an earlier release cannot read that answer, and waits as before.

**Rejected:** Locking at once after any refusal of the last hop. A payee that is off, or near another relay, would then get locks that no clock refunds.

**Cost:** The payer learns that its payee sleeps, which its kiosk already tells any sender. A last relay that lies keeps the search's second attempt back for an eighth of the timeout, unless another probe is confirmed.

**Test:** `sleep::payment_with_a_long_timeout_reaches_a_sleeping_payee_at_its_next_check_in`.
