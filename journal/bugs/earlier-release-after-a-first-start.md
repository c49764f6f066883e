# A return to the earlier release damaged the ledger's database

**Found by** a tester of the replication. A directory of format 4 was served once without any change, then by the earlier release for a deposit and a withdrawal, and then by this one again.
The audit did not add up, and the next start was refused.

**Cause.** The first batch was only in the log, since records reach their table in checkpoints. The earlier release saw only records that it knew, and served.
The replay of that batch then put the old supply over the new one.

**Fix.** The transaction that creates the log also rewrites the header in format 5, which earlier releases refuse.

**Test.** `first_start_gives_the_header_a_format_that_earlier_releases_refuse` in `crates/ledger-server/tests/server.rs`.
