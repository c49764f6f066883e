# A reload of the page was reported as a restart

**Found by:** a tester of the page.

**Symptom:** After a reload between "Pay now" and the request, the page said "This device restarted". It rightly paid nothing.

**Cause:** The page repeats its stored request. A repeat of an id without a record is `recovering` and then fails as `interrupted`,
and the texts of both named a restart as the only cause.

**Fix:** The texts say that the payment was interrupted, and the failure names both causes.

**Rejected:** Sending the request again as a payment. The user may have reloaded in order to stop it.

**Test:** `reload_before_the_request_is_sent_is_not_reported_as_a_restart` in `tests/wallet/page_interruptions.rs`.

**Cost:** None.
