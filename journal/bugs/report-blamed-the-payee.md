# The report's map hid its counts, and named no device that was off

**Found by:** a review of screenshots of the report of `village`.

**Symptom:** Eleven payments failed because their payer was off. The map said that eight had waited for their payee, and named no device as off.
Its counts looked like the ids of nodes, and the count of the largest place, 12, was hidden by a label. The summary printed "- of the locks" and
"a median of - s", and the page showed a median of 0.53 s above a table with 0.56 s.

**Cause:** The map asked only whether the receiver of the longest wait was off at the payment's start. A payment without a route waits for
its payee, whoever is missing. The counts were drawn below the route. The tile's median left out the failed payments, and the table's did not.

**Fix:** The map looks at the payer, the payee, both ends of the longest wait, and the channel peers of an end that has none left. It names one that was off or asleep
for half of the payment's time. The twelve largest places get a badge and a row, and repeated clicks step through a place's payments.
The tile has the table's median, and a sentence about an undefined figure is left out.

**Tests:** `map_lists_each_place_with_its_absent_kiosk_payer_or_sleeping_payee` and `report_has_one_median_and_no_sentence_about_an_undefined_figure`.

**Cost:** An absent device is a coincidence, not a proven cause. The map does not name an absent relay that no attempt reached, unless it was the last peer of an end.
