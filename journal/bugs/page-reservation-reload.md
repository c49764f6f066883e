# A reload hid a reservation that was opening

**Found by:** a tester of the wallet page.

**Symptom:** The user reserved again, and had twice the amount.

**Cause:** The request was only in the page's memory.

**Fix:** The page stores the request with the ids of the earlier reservations at that payee, and after a reload follows the new one. It
checks for another tab's reservation before it sends, and a confirmation names those that are opening.

**Rejected:** An id that the client chooses would change the API for a request that the page never repeats.

**Test:** `reservation_is_shown_after_a_reload_and_not_repeated_by_another_tab` in `tests/wallet/page_repeats.rs`.

**Cost:** Four more local requests for each reservation.
