# "Reserved" rose after a payment from a reservation

**Found by:** a tester of the wallet page.

**Symptom:** With the kiosk off, it rose from 12.81 to 13.70 after a payment of 4.50, and the Channels tab said 18.29.

**Cause:** It included a top-up that could not open, and so could pay nothing. The channel's figure also has what was paid but not yet
redeemed.

**Fix:** The funds have a part `reserving` for reservations that have not opened. The Channels tab says what its figure counts.

**Rejected:** Making the two figures equal would keep a channel's rows from adding up to its total.

**Test:** `reservation_that_has_not_opened_is_not_shown_as_reserved` in `tests/wallet/page_repeats.rs`.

**Cost:** `parts` has a new state; `reserved_cents` is the sum of both.
