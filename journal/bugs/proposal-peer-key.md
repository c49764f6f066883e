# A channel that its proposer learned from the peer took 25 s to open

**Found by** a tester of the clients' record: the proposer lost its path to the ledger before the kiosk accepted. On a live link, the channel was open after 22 to 27 s.

**Cause.** A channel message carries its sender's key only from the third retry. The proposer had no channel yet, so it could not open the earlier ones.

**Fix.** A node also looks for a sender's key among its proposals, and remembers the key of a peer when it proposes. Sending the key earlier was rejected: it adds 32 bytes to every resume.

**Test.** `proposer_reads_the_first_message_of_a_channel_that_it_has_not_seen_open` in `tests/wallet/owned.rs`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
