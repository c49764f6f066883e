# The till omitted the sales of a fast clock

**Found by:** a tester of the page and the command line.

**Symptom:** After a fast clock was corrected, "Takings today" lacked sales that `takings` counted.

**Cause:** The page ended the day at the current time.

**Fix:** It ends the day at the next local midnight.

**Test:** `takings_keep_the_sales_of_a_clock_that_was_fast` in `tests/wallet/page_updates.rs`.

**Cost:** None.
