# A batch closed the reservation that was to pay one of its rows

**Found by:** a tester who ran random batches on real processes.

**Symptom:** With 47.60 and a relay fee of 0.40, rows of 46.00 and 1.00 passed the dry run, and one of them failed.

**Cause:** The dry run priced the small row as a voucher. The large row closed that reservation first, so the small one paid a route's whole fee.

**Fix:** `pay-all` first pays the rows that a reservation covers, if another row could close that reservation.

**Rejected:** Pricing such rows along a route. That refuses a batch which the wallet can pay, and a quote does not know the later rows.

**Test:** `batch_pays_from_a_reservation_before_another_row_closes_it` in `tests/wallet/quotes.rs`.

**Cost:** The other rows wait for those vouchers, and for their timeout if such a vendor leaves just then. A program that quotes with its own `batch_id` must keep this order itself.
