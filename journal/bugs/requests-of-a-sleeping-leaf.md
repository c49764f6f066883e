# A sleeping leaf missed the deadlines of its requests

**Found by** a code review of the power modes.

**Symptom.** A quote with a timeout of 2 minutes had no answer after 10. A reservation was still `opening` after its timeout of a minute. An unpaid invoice with a lifetime of 20 minutes was `checking` after 21. No money was affected.

**Cause.** A request wakes a leaf for 20 s, and an invoice for 15 minutes at most. Asleep, it ran the engine's timer only for its payments, and never the router's, which ends the other searches.

**Fix.** The router's timers run while a quote or a client's reservation search does, and the engine's while an invoice is open. The radio stays off.

**Rejected.** Staying awake for the request's timeout: a reservation that opens within a second would keep the radio on for up to a day.

**Tests.** `sleeping_funder_fails_its_reservation_at_the_deadline`, `sleeping_payer_answers_its_quote_by_the_deadline` and `sleeping_payee_expires_its_invoice_at_the_end_of_its_lifetime`.
