# The till omitted unknown sales

**Found by:** a tester of the page and the command line.

**Symptom:** After a restore, a sale left the till's list when its invoice turned from `checking` to `unknown`.

**Cause:** `is_unfinished` listed only open and checking invoices.

**Fix:** It lists unknown ones too, and the till labels them "Not known". A store that has lost history finds them at its boot.

**Rejected:** A stored index, which the stores of earlier releases would lack.

**Test:** `unknown_sale_is_listed_and_turns_paid_by_a_returned_receipt` in `tests/wallet/undecided_sales.rs`.

**Cost:** Each boot of a store that has lost history reads all its invoices; the time was not measured. An unknown sale stays listed until one of its invoices is paid.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
