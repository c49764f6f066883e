# A preparation silently omitted a named vendor

**Found by:** a tester of the wallet page.

**Symptom:** After the user had closed a reservation, adding its vendor to the plan did nothing. The page also did not say why paid
addresses were no vendors, or answer "Ask for vendors".

**Cause:** A close blocks automatic reservations at that payee, and the block also applied to a request that named it.

**Fix:** Naming a payee in `purchases` lifts the block, as opening a reservation does; a dry run changes nothing. The page explains any
other omission, and both other cases.

**Rejected:** Counting payments to addresses as purchases would reserve at everyone whom the user has sent money.

**Test:** `plan_takes_a_named_vendor_after_a_close_or_says_why_it_omits_one` and
`saved_name_is_paid_and_the_plan_says_why_that_is_no_purchase` in `tests/wallet/page_repeats.rs`.

**Cost:** Repeating `prepare --purchases` reserves again at a listed vendor after a close.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
