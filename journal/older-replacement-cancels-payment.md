# Paying an older replacement cancels the newer one's payment

**Found by** a tester of the core. Both payments fail, and nothing is lost.

**Cause.** A payer gives up the pending payment of a sale when it is asked to pay another invoice of that sale. Replacements name only the original, so it cannot tell which is newer.

**Still open.** No fix was tried; the invoices' expiries could order them. `payment_of_an_older_replacement_does_not_cancel_that_of_the_newer` shows it.
