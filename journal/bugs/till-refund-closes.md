# The till's entries closed before Refund could be tapped

**Found by:** a tester of the wallet page.

**Symptom:** "Receipt and refund" closed within a second.

**Cause:** The whole view was drawn again when any field changed, and the address's hints change at each poll.

**Fix:** Each section is drawn only when its own data changes. The cards of unchanged sales and reservations are reused, on the Balance and
Channels tabs too.

**Rejected:** Ignoring the address alone would close the entry at the next sale or warning.

**Test:** `sale_at_the_till_stays_open_until_it_is_refunded` in `tests/wallet/page_repeats.rs`.

**Cost:** None.
