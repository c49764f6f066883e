# A hub that lost its disk lost what it had not redeemed

**Found by** a review of the limits, which had listed this as proven, and by a tester's load runs: the hub ended poorer in 6 of 55 seeds, each time with its funder's disk lost too.

**Symptom.** A hub paid vendors for a funder while its last hop was away, and lost its disk. If the funder stayed away, lied or lost its disk too, the funding lock was refunded, and the hub had paid for every purchase.

**Cause.** Only the two ends of a hub channel held its voucher. The next channel kept a forward's proof, but not the voucher that the proof completes, and only until the funder had countersigned.

## Fix

The hub signs on the next channel before it risks money, so that signature can carry the copy (H6a to H6c). The voucher is encrypted into the route of the forward, under a new tag, so no stored lock changes its bytes.

*Invariant:* for each next channel, its newest backup and the proofs in it claim every settled forward there that the last hop has not countersigned. With all next channels, they make the whole claim.

| where the copy is | why it lost |
| --- | --- |
| **in the forwarded lock** | Chosen. A resume, a declared lock (L7) and the ledger's outcome all return it, with no new message, operation or record. |
| a map in the channel's state, set by a new operation | About 115 bytes for each funder instead of a whole lock. But an outcome holds no such map, and its bytes are signed. A vendor's close after the hub's loss would destroy the copy. |
| an unsigned record at the vendor | It needs a query, paging and a quota, and a vendor's own disk loss would remove it unnoticed. |
| the claim in the clear, which the vendor could file | It shows each vendor what its customer has spent elsewhere. |

None of the other three was built.

**When a forward may go.** The first idea was to drop it once its own amount is redeemed. That loses money: the backup of a second, open lock lists the first as open, and without the first proof it claims only one of the two.
So the last hop must have countersigned all that the hub channel can still pay. `DropListedProof` is the first idea, and the model finds it.
A later forward replaces an earlier one only on the same channel. Otherwise a funder could move all copies to a vendor of its own.

**The wait (H5d).** A funder without its disk sets its close flag at once, and a liar shows an old state. The hub would end the funding lock before a vendor's resume returns the backup.
It cannot know which channels have one, so it waits for all. A kiosk nearly always has a peer that is away, and an endless wait would freeze every funder until day 90 and close the last hops. So the wait ends after 10 minutes.
What is left needs three faults: the hub's disk, the funder's disk or honesty, and the vendor's absence. A backup that comes later still counts while the funding lock is open.

**The bound.** A channel keeps one settled forward for each funder with an unredeemed payment, and those that its voucher lists as open. From 128 on, the hub refuses further funders on that channel. Dropping the smallest backup instead would bring the loss back in the largest towns.

## It does not fix the hub on an old image

`hub_on_an_old_image_refuses_a_lying_funder` still fails. The copy is at the first vendor, whose resume already exposed the image; the second spend comes before that resume, and until then an image equals a reboot.
Only H5d after every boot would stop it, and a kiosk with one absent peer would then refuse all hub payments for 10 minutes after each restart.
The copy narrows the case: an exposed hub used to trust the funder again once its last hop had answered, which knows nothing of unredeemed payments.

## Cost

- No round trip and no commit. A forward grows by 109 bytes on its first channel, and by 87 for each other lock that is open on the hub channel. A unit test asserts both.
- A channel holds about one settled forward for each funder with an unredeemed payment there, which each of its commits and resumes carries.
- One day of a scattered town of another generator, with 420 prepared nodes, ran on one build with and without `NoVoucherBackup`. The counter payments within 5 s went from 72.3% to 72.2%, the remote ones from 21.3% to 21.0%, and the payments' bytes rose by 0.1%.
  That is one run each. It had 109 payments through hubs, and at most 12 funders paid one vendor, so it does not show whether a large town reaches 128 backups.
- The wire version is 6, since a node of 0.5 cannot decode such a lock and its channel would stall. Nodes of 0.5 and of this release form no link.

## Tests

- `hub_backups.rs` in `lab/conformance`, with a disk loss at every sixth step of overlapping payments, and in `tests/wallet/recovery` on real processes.
- The models `hub-backup*` and `hub-replaced-backup` find `NoVoucherBackup`, `DropListedProof` and `NoBackupWait`.
- `hub-absence` no longer finds `NoHubFiling`: its hub resumes at once, and now has the voucher. `hub-absence-after-payment` finds it.
- The new models take about 100 s of CPU time.
- The checker no longer excuses a hub's loss by an absent funder, and the load audit no longer by two lost disks.
- The fault search passed 200 seeds from 6,000,000,000 and 100 from 7,000,000,000, with 5,774 disk losses and 976 saved hub payments.
