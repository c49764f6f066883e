# A commented-out row was due

**Found by:** a tester of the page and the command line.

**Symptom:** `pay-all` took the row `# Ben,ADDRESS,5` for a recipient.

**Cause:** CSV has no comments, so `#` was part of the name.

**Fix:** A roster or a payout list with a row that starts with an unquoted `#` is refused.

**Rejected:** Skipping the row: `#4` may be a name.

**Test:** `malformed_or_ambiguous_file_is_refused_with_its_cause` in `src/money_table.rs`.

**Cost:** Such a first cell needs quotation marks.
