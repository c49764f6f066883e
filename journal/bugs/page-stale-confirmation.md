# A confirmation on the page ignored what happened after it loaded

**Found by:** a tester of the wallet page.

**Symptom:** Two tabs paid one address without a warning. A second tab stayed on "Paying…", or offered "Pay now" for a paid invoice. A
payment could cost more than the confirmed total.

**Cause:** The confirmation was drawn once, and its request had no fee limit.

**Fix:** Before it sends, the page reads the payments again under a Web Lock that all tabs share. If there is a similar one that it had not
shown, it sends nothing and asks again. It follows an earlier payment's status, and sends the shown fee as `max_fee_cents`. A corrected
amount clears the old error, and the Pay box takes a saved name.
The refusal of an amount above the balance names no fee, since the router prices only the balance.

**Rejected:** Polling the warnings leaves a gap between the poll and the tap.

**Test:** `second_tab_warns_of_a_payment_that_began_after_its_confirmation` and `every_tab_shows_the_outcome_of_an_invoice` and
`payment_costs_at_most_the_confirmed_total` in `tests/wallet/page_repeats.rs`.

**Cost:** Four more local requests for each payment.
