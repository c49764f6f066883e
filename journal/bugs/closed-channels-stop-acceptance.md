# Closed channels stopped a kiosk from accepting new ones

**Found by** a tester. After 16 phones had each refilled their channel 16 times, a kiosk without any open channel refused every proposal.

**Cause.** The limit of 256 counted the whole channel list, which keeps closed channels.

**Fix.** It counts channels that are not closed. The last 256 of the list's 4,096 entries still need the owner, or strangers could fill it by opening and
closing. Removing closed channels from the list was rejected: generations and recovery depend on them.

**Test.** `proposals::closed_channels_do_not_stop_automatic_acceptance`. **Cost.** Strangers can grow the list to 3,840 entries instead of 256.
