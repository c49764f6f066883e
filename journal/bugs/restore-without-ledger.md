# A restored wallet had no ledger address

**Found by** a tester of the clients. A vendor ran `restore` as the manual showed it, and sold for 20.00. The peer closed from an old state, and after
36 days the vendor had nothing, although the node ran and the ledger was in reach.

**Cause.** `restore` shares its optional `--ledger` with `init`. A new wallet without the address never gets a channel; a restored one gets them from its peers.

**Fix.** `restore` needs `--ledger`, or `--no-ledger` from someone who does not know the address during an outage. A wallet without an address says so in its warnings.

Rejected: storing the address in `channels.bin`. Existing copies lack it, and so does a restore from the phrase alone.

**Test.** `homes::restore_needs_the_address_of_the_ledger`. **Cost.** A script that restores with neither option now exits with 1.
