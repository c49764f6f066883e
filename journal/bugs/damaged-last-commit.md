# A damaged last commit was dropped as a torn write

**Found by** the design of the [log](../decisions/store-log.md), which accepted it, and reproduced by a tester of storage.

**Symptom.** After a power loss and one flipped bit, a vendor booted without a sale that it had shown as `paid`, and without an error.

**Cause.** Only the end marker tells a confirmed entry from a torn one, and it became durable with the next commit.

**Fix.** A commit also writes a copy of its entry into the marker's page, before its one sync. That page is dirty anyway. At a boot, the copy replaces a missing last entry.
Two slots alternate, so a torn copy never affects that of the last confirmed entry. An entry above 2,028 bytes has no copy, and syncs its marker before the commit returns.

**Rejected.** A second sync for every commit: it doubles the syncs of each payment, and only reports the loss. A delayed sync of the marker leaves a window.

**Cost.** A second sync for commits above 2 kB. The format version stays, since each release ignores what it does not find or know in that page.

**Test.** `confirmed_commit_that_is_damaged_after_a_power_loss_is_recovered_or_reported`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
