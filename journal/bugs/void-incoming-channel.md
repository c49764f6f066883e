# A relay dropped the proof for a void incoming channel

**Found by** a tester of the operator's tools.

**Symptom.** The ledger lost the roster that had opened a relay's incoming channel. The relay paid 10.00 to the next hop, the operator repeated the roster, and the relay then refunded the payer.

**Cause.** A void channel looks like a closed one without locks, so its locks counted as resolved. The relay dropped the paid outgoing lock, and with it the only record of the proof or claim.

**Fix.** While the ledger can fund the incoming channel again, the relay keeps the paid lock and files its proof or claim. The [outgoing case](relay-refunded-a-void-lock.md) uses the same predicate.

**Rejected.** A separate record in the relay's store: the channel state also survives the loss of that store.

**Tests.** `old_ledger::relay_keeps_the_proof_for_a_void_incoming_channel` and `relay_keeps_the_claim_for_a_void_incoming_channel` in `lab/conformance`, and `tests/wallet/void_relay.rs`.

**Cost.** Each such lock stays in the outgoing channel's state until the void channel is funded or replaced. It holds no money, and the channel can still close.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
