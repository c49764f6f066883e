# A bit that flipped in an open database became permanent

**Found by** a tester of storage for the node's store, and a tester of the ledger's tools for its database.

**Symptom.** A paid invoice of 1.00 read 0.36, also after a restart. At the ledger, an account's money moved to a key that nobody has, and the audit passed.

**Cause.** redb verifies checksums only when it opens a file. It trusts a page that it reads later, and the next commit that copies the page gives it a valid checksum.

**Fix.** Both databases read through one backend that keeps a CRC-32 of every page in memory, from the verified read at the start or from the page's last write.
A page that differs is a read error, so it is neither served nor copied. The process then exits with 1, and so does its next start.

**Rejected.** A checksum in each record. It needs a new format, and misses a damaged key or branch page, which makes a record look absent.

**Cost.** One map entry in memory and one CRC for each 4 KiB page. No format changes.

**Tests.** `bit_that_flips_in_an_open_store_is_neither_read_nor_rewritten` and `bit_that_flips_in_an_open_database_gets_no_valid_checksum`.
