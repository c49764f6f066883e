# A log in front of redb

**Problem.** A relay commits four times per payment, and changes under 1 kB each time. redb copies a path of pages and its
own tables for each, and syncs twice. That wears out a kiosk's flash.

Bytes per payment from `/proc/PID/io`, on ext4; 150 payments, one at a time, over one relay that charges a fee:

| store | relay, `write_bytes` | relay, `wchar` | payer, `write_bytes` | payee, `write_bytes` |
| --- | ---: | ---: | ---: | ---: |
| release 0.1.0 | 121,160 | 90,963 | 170,940 | 108,380 |
| just before the log | 121,324 | 91,100 | 171,131 | 108,517 |
| with the log | 16,684 | 3,771 | 21,272 | 12,971 |

The floor for buffered writes is one 4 KiB page per commit, or 16,384 bytes. An entry that would likely cross a page starts
a new one. Payments per second were not measured for this change alone.

| question | options | choice and reason |
| --- | --- | --- |
| Where the log lives | a second file; the start of the store's file | One file. A copy of it is a whole backup, and the simulator's torn-write device covers the log too. Release 0.1.0 then calls a migrated store corrupt instead of newer. |
| Telling a damaged last commit from a torn one | a second sync; a checksum per sector; an unsynced marker after each sync | The marker. Sector checksums would report corruption after a power loss on a device that tears a sector. |
| When the log is verified | after redb opens; before | Before: redb repairs an unclean file as it opens, and a corrupt store must stay untouched. So the log carries its own generation, which a checkpoint syncs before it overwrites an entry. |
| Finding entries after a damaged one | a fixed tag; a random one per store | Random. A peer could otherwise put a valid entry into a lock's payload, and make the next start report corruption. |

**The marker's own page.** The marker first followed the last entry, and the figures above are from then. Zeroing that page removed two or
three confirmed commits together with the only sign of them. It now overwrites the generation's page, so a commit dirties two pages, still with one sync.
Writing it there only when an entry starts a new page was rejected: that would miss a lost write within a page.

**An erased log.** Zeroing the marker and every entry left the previous generation's marker. If that generation was empty, the file looked like a crash
between the two steps of a checkpoint, and opened without its commits. A checkpoint now gives an empty generation one entry and stores its end in redb. The first
later commit overwrites that entry, so its presence proves that none followed. Syncing the new marker before redb's commit would also do, but changes the order that released stores rely on.

**What is weaker.** If the power fails before the marker reaches the disk *and* that last commit is damaged, the store takes
it for torn. The node then boots one commit old, which the protocol treats like any old disk. A [copy of the last entry](../bugs/damaged-last-commit.md) has since closed that gap.

## Pruning

Unpaid invoices are deleted by count, not by age, because no wall clock is trusted. Finished reservations are deleted by
the ledger's signed time. Payments, receipts and refusals stay: a repeated request must get the same answer at any time.
