# The late repeat of a lost payment said "nothing was done. Try again"

**Found by** a tester of the clients.

**Symptom.** A payer lost its store, and its client repeated a saved payment after the timeout. The error `expired` had the summary that invites a new payment.

**Cause.** The node looked the id up, and dropped the answer that it cannot tell.

**Fix.** Unless the id is proven unused or the request has a valid `is_first`, the summary is that of `unrecorded`.

**Rejected.** The code `unrecorded` would break the clients that follow the API's steps after `expired`.

**Cost.** A restarted wallet shows that summary until its first ledger sync.

**Test.** `late_repeat_of_a_lost_payment_does_not_say_that_nothing_was_done`.
