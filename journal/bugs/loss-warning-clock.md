# Takings omitted lost sales without a warning

**Found by:** a tester of the wallet's commands.

**Symptom:** A replacement disk first booted at 1970. After the clock was set, `takings --since` lacked that day's lost sales and
gave no warning.

**Cause:** The loss was dated by the wall clock of the first entry after it.

**Fix:** The warning stays unless the loss is [proven older](age-without-wall-clock.md) than the span, and while the clock is
known to be wrong.

**Test:** `takings_warn_of_a_loss_that_was_found_under_a_wrong_clock` in `tests/wallet/books.rs`.

**Cost:** Without the ledger, the warning can also show for a span after the loss. A sale is still listed under the day that the
device showed.
