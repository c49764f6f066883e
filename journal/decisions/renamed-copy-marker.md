# A commit renames the store's copy marker

**Problem.** To [detect a restore from files](../bugs/restore-from-files-undetected.md), the store's marker was replaced half a second after any commit. That took four syncs and about 70 kB,
so a relay wrote 1.4 to 3 times as much as in release 0.5. A backup that lacked only the last half second before a crash still passed.

**What a design needs.** A backup can be taken after any commit, so every commit must change something that a restore does not put back. A copy over the home rewrites each file's content, size, times and
attributes, and keeps its inode. It cannot put back a name: it creates the old name as a new file, and leaves or deletes the later one.

**Choice.** A commit records the marker's next number, and renames the marker after the store's sync and before any effect. The rename is not synced. A marker may have a lower number than its store, so a power loss that
undoes renames makes no copy. Half a second later, one sync of the directory runs beside the commits. A boot, a stop, a final failure, a write of the channel list and a hub's redeem still replace the marker.

The rename was rejected at first, for two reasons. Each now leads to a replacement:

- Without birth times, a rename changes the marker's digest. Such a file system keeps the earlier design, with its cost and its gap.
- A hard link to the marker could bring the old name back. A commit that finds a second link, or no marker, replaces it at once.

## Cost

A relay between two nodes, with its home alone on ext4 with a journal, on a loop device. The bytes are the device's, for 10 s of payments and 1.5 s after them. One run each.

| payments a second | | release 0.5 | replaced (dc59e450) | renamed |
| --- | --- | --- | --- | --- |
| 1 | syncs | 39 | 79 | 49 |
| | kB | 336 | 992 | 512 |
| 10 | syncs | 401 | 481 | 421 |
| | kB | 3,264 | 4,696 | 3,648 |

So the marker takes a quarter of its earlier syncs and bytes: about 3.3 GB a day on a node that is always busy, against 12. All of that is the sync of the directory, 19 kB in the file system's journal.
A commit gains a rename, a `statx` and a record of about 50 bytes, and waits for no further sync.

## Options that lost

| option | why |
| --- | --- |
| No sync of the directory, or one in 5 s | It would cost next to nothing. But after a power loss, a backup that lacks up to 5 s on ext4, and 30 s elsewhere, would pass. The earlier design detected those. |
| Sync the directory before the effects | It closes the last gap, but doubles the syncs that a payment waits for, and triples a relay's bytes (by the 19 kB above). |
| Compare the store's change time with its modification time | It costs nothing, but `cp` without `-p` leaves them equal, and `chown` after a crash would make a copy for good. |
| Create a marker for each commit, without a sync | After a power loss the marker may be missing, which then cannot be told from a backup that missed it. |
| A counter in the marker's content or size | `cp -a` over the home puts it back. |

## What stays undetected

- After a **power loss**, a backup over the home that lacks only the last half second and one sync. After a kill, none. The test is `restore_that_undoes_the_last_commit_before_a_power_loss_is_detected`, which is expected to fail.
- After a crash, a restore that *renames* the present marker to its old name, by hand or by a tool that matches files by content. The replaced marker exposed that. An orderly stop still does.

A copy of a running node's home now more often reports that the marker has vanished. Such a backup counts as a copy, like any other.

**Tests.** `crates/runtime/src/copy_marker/tests/commits.rs` restores by six methods right after a commit, undoes each number of renames, and deletes and links the marker.
