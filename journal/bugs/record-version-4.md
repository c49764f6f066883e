# New records had the format version of 0.3

**Found by** a code review.

**Symptom.** Release 0.3 started on a ledger database that the next release had opened. By the code, it would call a new kind of ledger record malformed, ignore a store's new records,
and reset the wallet's record, whose new part it cannot decode.

**Cause.** Both stored versions were still 3.

**Fix.** Records are written with version 4, and those of 2 to 4 are read: every stored type only gained variants at its end, except the wallet's record, which loads in each layout.
Each boot rewrites a record that each boot reads, and each commit of the ledger rewrites its header, so 0.3 refuses both by version.

**Rejected.** Raising the version of the store's file. Its log only gained copies that 0.3 skips, and its header cannot be rewritten atomically.

**Tests.** `first_start_stores_a_record_that_version_3_refuses` in `tests/wallet`, and `header_has_version_4_and_no_later_one_is_read` of the ledger. **Cost:** no downgrade to 0.3.
