# A quote does not look for a route around a kiosk that has just stopped

**Found by** a tester that compared quotes with payments on real processes.

**Symptom.** A payee has two kiosks, and its address names one. Just after that kiosk has stopped, a quote times out, while a payment succeeds through the other in 1.5 s. Release 0.4 does the same.

**Cause.** A payment asks for more routes when its probes are overdue. A quote asks only when its known routes lack capacity, so it repeats the same probe until its deadline.

**Tried.** Calling `ask_for_routes` in `Split::divide_amount` while a probe is overdue makes this quote pass, but `quote_waits_for_slow_links_as_long_as_its_timeout_allows` then times out. That failure was not traced.

**Expected to fail:** `quotes::quote_finds_a_kiosk_that_the_address_omits_while_the_other_is_silent` in `lab/testnet`.

**Since then:** [One funding plan](../decisions/one-funding-plan.md) has fixed it, and the test passes.
