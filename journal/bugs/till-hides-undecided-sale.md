# The till hid an undecided sale whose new code was cancelled

**Found by:** a tester of the wallet page.

**Symptom:** The sale vanished, although its first invoice was still `checking`.

**Cause:** Any replacement hid an invoice, whatever became of the replacement.

**Fix:** The list has the newest undecided invoice of each unpaid sale, and its screen moves on only to a replacement that has not ended
unpaid.
The till also searches the latest 1,000 invoices instead of 50, whenever the first 50 change and every 10 s.

**Test:** `till_lists_an_undecided_sale_whose_new_code_was_cancelled` in `tests/wallet/page_repeats.rs`.

**Cost:** One more request a poll for each replacement of the shown invoice.
