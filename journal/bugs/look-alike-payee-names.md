# An impostor could be saved under a payee's name

**Found by** a tester of the page.

**Symptom.** Beside a saved "Ali Water", another vendor could be saved as "Ali  Water", with two spaces. Its warning went, and it was listed first. "AIi Water" and "Ali Water ✓" got no warning at all.

**Cause.** Names were compared twice, by different rules. The page's collator ignored spacing, and the node's check only letter case. Neither knew look-alike letters.

**Fix.** The node has the only comparison: the letters and digits of the names' Unicode skeletons (`unicode-security`). It refuses to save such a name, and reports it in the answer of `/v1/decode`, which the page shows.
An address book that already has such a pair still opens.

A tester of this fix found that vowel marks of other scripts on a Latin letter passed as letters. Marks now count only on the letters of syllabic scripts.

**Cost.** Some different names are refused too, such as "Ali" beside "All".

**Tests.** `name_that_looks_like_a_saved_one_is_reported_and_cannot_be_saved`, and those of `names.rs` in `crates/runtime`.
