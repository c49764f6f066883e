# The till forgot that a sale was paid to its address

**Found by** a tester of the page.

**Symptom.** A customer paid the printed address instead of the request, and the till warned of that. After the request's expiry or a restart, it said "It was not paid", and the new code had no warning, so she paid again.

**Cause.** The till looked for such payments only beside an open invoice, and only since that invoice's own creation. It also searched only the five latest sales, so other customers pushed the payment out.

**Fix.** It looks beside every invoice that is not paid, since the first request of that sale. The node selects the payments (`address_sale_cents` of `/v1/takings`), so no other sale hides one.

**Test.** `payment_to_the_address_stays_beside_its_sale_after_other_sales_a_crash_and_a_new_code`.
