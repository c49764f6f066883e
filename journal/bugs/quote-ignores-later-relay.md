# A quote counted a reservation whose second relay was off

**Found by** a tester of payments under load.

**Symptom:** "Can pay now" and a quote included a prepared reservation, and every payment that needed it failed.

**Cause:** A payment closes a reservation only after an echo along its whole path. The balance and the quote tested only the first hop and the vendor.

**Fix:** Both send that echo too (`Request::ProbeReservations`), and leave out a reservation whose answer is overdue. The message is not new.

**Rejected:** Remembering only a payment's failed echo leaves the first quote wrong. Adding the path to the echo of the vendor would delay quotes for vouchers, which need no relay.

**Test:** `quote_counts_a_reservation_only_while_its_later_relay_answers` in `tests/wallet/reachable_funds.rs`.

**Cost:** A client that polls the balance causes one round of echoes per reservation every 15 s. With such a relay off, the balance takes up to 2 s, and a quote above the free balance 4 s.
