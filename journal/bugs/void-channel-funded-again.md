# A void channel stayed void when the ledger funded it again

**Found by** a tester of the fix for [old databases](old-ledger-database.md).

**Symptom.** The operator repeated a lost roster after the nodes had visited. The ledger held 50.00 in the channel, and both wallets owned nothing and could not close it.

**Cause.** A void channel is stored as closed without a payout, which ranked above the ledger's "open".

**Fix.** It ranks below every listing, and the channel continues from its stored state. A void channel also no longer hides a funded one with the same peer.

The first attempt closed such channels again: the end that visited first resumed, and the other answered with a close notice. An end now sends no notice for a void channel.

**Cost.** An end that has not visited since the loss does not learn of it from its peer. A lock that was open when the channel became void counts as refunded, and is open again afterward ([a relay waits](relay-refunded-a-void-lock.md)).

**Tests.** `old_ledger::void_channel_that_is_funded_again_keeps_its_payments`, `old_ledger::void_channel_does_not_hide_a_funded_one_of_its_generation`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
