# An orderly stop left a payment recovering past its deadline

**Found by** a code review.

**Symptom.** A payer with a lock toward an absent payee was stopped with SIGTERM and started. The payment stayed `recovering` until the payee returned.

**Cause.** The last commit ended only the invoices. The next boot could not tell its store from an image, after which the stopped boot might have committed.

**Fix.** S6d. The last commit also fails every pending payment, with the reason `interrupted`. An earlier image still shows it as pending, and asks the payee. A payment that was already
`recovering` may have been paid by a lost copy, and stays so.

**Cost.** None: no boot continued such a payment before.

**Still open.** After a crash, the payment waits for its payee even when its lock has been refunded. The release alone proves nothing, since a lying relay could turn `saved` into `failed` on an image.
The payee's own report in the release would, but the secrets that open it are not stored (P2).

**Tests.** `orderly_stop_fails_only_the_uncommitted_payments_of_its_own_boot`, and the model `orderly-stop`, which finds the defect `FailRecoveringAtStop`. `crashed_payment_fails_once_the_payee_has_refunded_its_lock` shows the open case.
