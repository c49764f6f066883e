# The Channels tab counted spent money as reserved

**Found by:** a tester of the page and the command line.

**Symptom:** After a payment from a reservation with the kiosk off, "Reserved" fell on the Balance tab, and the Channels tab kept the old amount.

**Cause:** The tab showed the signed funding locks, which change only when the peer answers.

**Fix:** A channel has `own_reserved_cents` and `own_reserving_cents`, from the function that computes the balance. The tab shows them as "Reserved" and "Being reserved", and the rest of the locks as "Also held".

**Rejected:** Changing `reserved_cents`, with which a channel's amounts add up to its total.

**Test:** `reserved_amount_falls_on_both_tabs_with_the_kiosk_off` in `tests/wallet/page_updates.rs`.

**Cost:** A list of the channels reads their outgoing funding locks.
