# A year of two digits was misread

**Found by:** a tester of the page and the command line.

**Symptom:** `takings --until 27-01-09` printed 0.00.

**Cause:** `%Y` read 27 as the year 27.

**Fix:** The year must have four digits.

**Rejected:** Guessing the century: `31-01-27` has two readings.

**Test:** `year_of_two_digits_is_refused` in `tests/wallet/command_input.rs`.

**Cost:** None.
