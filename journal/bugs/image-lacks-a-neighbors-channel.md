# A disk image never learned a later channel in an outage

**Found by** a tester's record under load. A kiosk's file system was rolled back to before its channel with a vendor. The two had a link, and every payment to the vendor failed with `no_route`.

**Cause.** Only a node with a restored channel list asked its neighbors for channels, and an image looks like a reboot. The idle vendor sent nothing that would have named the channel.

**Fix.** A node also asks once a channel has shown it a loss, or if it has no open channel that could, in each boot until the ledger answers.

A tester of the first version, which lacked the second condition, found five such images in 48 random restores.

**Tests.** `image_that_a_peer_exposes_learns_its_later_channel_from_a_neighbor` and `image_without_a_channel_learns_it_from_its_neighbor` in `disk_images`.

**Cost.** Such a node sends up to four queries per contact to each neighbor without a channel, also if it had only lost its store or is new.

**Open.** If the image has an open channel whose peer has not heard the node since, nothing shows the loss. The channel returns when its peer restarts or sends on it, or at the ledger.
Asking after every reboot would add those queries to nearly every contact of a town, and was not built.
Expected to fail: `disk_images::image_that_no_peer_exposes_learns_its_later_channel_from_a_neighbor`.

**Fixed later.** The peer that still has the channel speaks instead: it names an idle channel once to a channel peer that becomes its neighbor, which asks if it lacks it.
The first attempt sent an ordinary update, and changed nothing: its compact envelope cannot be read without the channel. The test passes, and `contacts.rs` in `lab/testnet` has it on a virtual clock.
