# Paying an older replacement cancelled the newer one's payment

**Found by** a tester of the core. Both payments failed, and nothing was lost.

**Cause.** A payer gave up the pending payment of a sale when it was asked to pay another invoice of that sale. Replacements name only the original, so it cannot tell which is newer.

**Fix.** It gives up only a payment of the original, which is older than every replacement. A pending payment of another replacement stays,
and the new request is refused as a conflict that names it.

**Rejected.** Ordering by expiry: a replacement follows a restart, which can reset the payee's clock. A counter in the id: a lost disk would repeat it.

**Tests.** `payment_of_an_older_replacement_does_not_cancel_that_of_the_newer` and `newer_replacement_is_paid_once_the_payee_has_refused_the_older` in `tests/wallet/repeats.rs`.

**Cost.** A second replacement can be paid only once the payment of the first has ended: by the payee's refusal, its timeout or `cancel`.
