# A part was refunded although a relay held the proof that pays it

**Found by** a design review of the limits.

**Symptom.** A split payment of 10 was saved by its part of 4. The payer dropped that part from its first hop, and payer and payee lost their disks. Every node synced with the ledger,
which refunded the part of 6. The first relay held the proof all the time.

**Cause.** Only the receiver of a settled lock filed its proof (L3c). On the last hop that is the payee, which had lost it.

**Fix.** M3e: a relay also files the proofs of its settled outgoing locks. It cannot tell a part from a whole payment, so it files both. The checker no longer takes an absent payer for an excuse
while such a relay has signed no list since the settlement. A history has no event for a drop, so any later list counts as one.

The first form let every offerer file, also a payer. The model `split-absence` then no longer found `DropSetProof`: in its counterexample the payer deletes its proof when the direct part settles,
and filed it all the same from that undropped lock. A payer also filed each proof twice, and would have shown the ledger its account for the last payment on each idle channel.
It gains nothing, since M3c keeps the proof for as long as a part may be open. So only relays file, and that model is unchanged.

**Cost.** At most one more filing for each lock that a relay has not dropped by day 30. No latency, and no change of a format.
A tester found one more cost: if payer, payee and the second part's relay all lose their disks, the filing can charge the payer for a part that the payee has refunded, and that relay keeps it. Release 0.5 refunded both hops.
The payer then loses no more than the amount that it had seen `saved`. The rule stays, since the loss that it prevents takes one disk and an absence.

**Still open.** A relay drops the part in its next list once its incoming lock is paid (C4), so a busy channel loses the proof at once. Keeping it until the payee has confirmed the whole set needs a new operation.
A payer that lies, or has lost its disk, can also abort the open part before the proof reaches the payee.

**Tests.** `forwarded_proofs.rs` in `lab/conformance`, the model `split-proof-on-last-hop` with the defect `NoForwardedProofFiling`, and the checker's `absent_payer_excuses_a_refunded_part_only_if_the_relay_may_have_dropped_the_settled_one`.
`saved_split_is_paid_whole_although_its_settled_part_is_dropped_from_every_hop` shows the first open case.
