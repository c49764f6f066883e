# The ends of a void channel could open no other

**Found by** a tester of the fix for [old databases](old-ledger-database.md). `channel open` failed with "the generation is 1, expected 0".

**Cause.** The nodes counted the void channel, and the ledger did not.

**Fix.** A ledger that has lost records accepts a later generation, below 4,096. A node that has the ledger's list no longer waits for a generation that is missing from it.
Nodes do not count the channels of another ledger, and refuse an opening with the id of one.

**Rejected.** Using the generation again: equal deposits give the old id, for which signed states exist. Allowing gaps at every ledger: after a reboot without the ledger,
a gap keeps a node from ruling out a lock (S9), so any proposer could delay its peer's refunds.

**Test.** `old_ledger::ends_of_a_forgotten_channel_open_a_new_one`. The case of another ledger has none.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
