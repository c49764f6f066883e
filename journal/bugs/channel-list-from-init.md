# A channel list from before the first boot rejected every peer

**Found by** a tester of storage. A copy of `channels.bin` from just after `init` was put back during an outage. The wallet had no channel until it reached the
ledger, although one without any list gets its channels from the peers.

**Cause.** A list without a witness counted as new. A new wallet without a ledger key accepts no certificate.

**Fix.** Such a list counts as restored if the home holds the witness of a list with other channels, or if it is empty beside a store with history. Letting
every wallet without a ledger key accept certificates was rejected: a proposer could then certify, as its own ledger, an opening that a new wallet has signed.

**Test.** `homes::channel_list_from_before_the_first_boot_gets_its_channel_from_the_peer`. **Cost.** One more read of the store at boot.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
