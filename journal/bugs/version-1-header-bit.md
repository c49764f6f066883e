# One header bit dropped the last commit of a version 1 store at its upgrade

**Found by** a tester of the operator's tools.

**Symptom.** With bit 0 of byte 9 flipped, the store was migrated without an error and without its last invoice.

**Cause.** As [at the ledger](ledger-header-bit.md), that bit selects the previous commit. A store of version 1 has no log to compare with.

**Fix.** If the other slot has the higher transaction id, the migration clears redb's flag for two-phase commits and requests a recovery. redb then takes the newer commit if all its checksums verify, and else the older.
A commit that a crash interrupted between its phases is thus completed. That is safe, because it is atomic and the node had sent nothing that contradicts it.

**Rejected.** Refusing the store: that crash leaves the same header. Always clearing the flag: a damaged page of the last commit would then roll it back silently.

**Cost.** None after the migration.

**Test.** `store_of_version_1_whose_header_selects_the_previous_commit_opens_whole`.
