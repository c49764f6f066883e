# One bit in the ledger's header dropped its last commit

**Found by** a tester of the ledger's tools.

**Symptom.** With bit 0 of byte 9 of `ledger.redb` flipped, the ledger started without its last withdrawal, and its audit passed.

**Cause.** That bit selects one of redb's two commit slots, and no checksum covers it. The node's store notices it by the generation of its log.

**Fix.** The ledger compares the database with `ledger.revision` at its start, as for an [old database](old-ledger-database.md), and refuses it.

**Rejected.** Taking the newer slot: after a crash it may hold an incomplete commit. Committing twice, so that both slots agree: two more syncs, and an old copy stays undetected.

**Cost.** One more sync for each commit with a change.

**Test.** `header_that_selects_the_previous_commit_is_refused`.
