# An old "You own" was not marked as estimated

**Found by** a tester's record under load. A wallet showed 100.00 as exact, and had 70.00.

**Cause.** The mark looked for a channel in the phase `resuming`. A close replaces that phase although the peer has not answered. A disk image from before the first channel has no channel to look at.

**Fix.** The figure is an estimate while a channel that is not paid out has not resumed, and while neither a peer nor the ledger has answered in this boot.

**Tests.** `owned::old_store_is_still_an_estimate_while_its_unresumed_channel_closes` and `disk_images::image_without_a_channel_states_its_money_as_an_estimate`.

**Cost.** After a reboot, a wallet without a channel shows the mark until it reaches the ledger. One whose channel is closing shows it until the peer answers or the ledger pays out.

**Open.** An image that has one channel and lacks a later one drops the mark once the older peer has answered. If that peer has heard nothing since the image, the boot is the same as a plain one.
So the only sound rule marks every wallet from each reboot to its next ledger visit, which in an outage makes the mark meaningless. That rule was not built.
Expected to fail: `disk_images::image_that_lacks_a_second_channel_states_its_money_as_an_estimate`.
