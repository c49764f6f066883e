# A hub waited for its backups too often, and not always

**Found by** a tester of hubs, on real processes, after [the backups](hub-loses-its-vouchers.md) were added.

| symptom | cause | fix |
| --- | --- | --- |
| A hub that was once restored refused hub payments for 10 minutes after every restart without the ledger. | The wait followed the restored channel list, which stays restored until a sync. | Each hub channel stores `may_lack_backups`. Only the boot that finds a loss sets it, and the end of the wait clears it (H5d). |
| A wiped hub kept redeemed backups for good. With 128 of them, no hub channel paid that vendor. | A forward with an unknown source counted as needed. | It is dropped once every channel has shown its funding locks (H6d). |
| An exposed disk image ended its funding lock before a vendor's channel that it lacked had answered. | Only a restored list counted as incomplete. | A list that may come from an image counts too (H5d). An empty or copied store is no image, so it needs no ledger beside an intact list. |
| An unexposed image ended its funding lock for a wiped funder at once. | No wait started without a known loss. | After any boot, the end waits for the known channels (H5e). |
| Without the ledger, a restored hub got no backup from a closed channel. | A peer sent an outcome only for a pending lock. | It also sends one that holds a backup, and answers a resume with it (H6e). |

## Options that lost

Only the first was built.

- **H5e for the end after the expiry too (H8).** That end follows a ledger sync, and a hub that syncs only at its boots then missed it.
- **One stored mark for the end of the wait.** A restart within the 10 minutes would still stop the hub channels that opened after the restore.
- **H5e only if the funder reports a loss.** The close flag can arrive before that report, and a funder on an image or a liar sends none.
- **H5e for forwards too.** A kiosk with one absent peer would refuse all hub payments for 10 minutes after each restart. So a funder that is restored too can still spend twice at an unexposed image.
- **A list that only drops redeemed backups.** It costs an exchange for each redeem, and does not help if the vendor is away at that time.

## Cost

- After a restart of a hub with an absent peer, a close takes up to 10 minutes longer.
- A hub on an exposed image without the ledger now always waits the whole 10 minutes. So does a wiped one in a later boot, if a peer first shows the loss there. Four existing tests now sync the hub with the ledger for that reason.

## What stays open

Each is a known issue with a test.

- Forwards from release 0.5 have no backup. Adding one needs a new operation, since a settled lock cannot change.
- An unexposed image that boots after day 31 can end its funding lock at its first sync (H8).
- H6d needs every channel, because the hub cannot tell which one was the last hop. One absent peer keeps the slots.
- A backup shows the next hop its position, and its replacement links two payments. Fixed-width integers would hide only the magnitudes, for more bytes in each forward.

## Tests

- `hub_backup_waits.rs` in `lab/conformance`.
- The models `hub-backup-on-image`, `hub-backup-on-unknown-channel` and `hub-backup-before-last-hop` find `NoBootWait`, `NoWaitForUnknownChannel` and `DropUnknownBackup`.
  H6e moves no money by itself: the hub takes the outcome under S9c and S9g. It has only a directed test.
