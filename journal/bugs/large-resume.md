# A large resume started again at each contact

**Found by** the project's own burst test, and reproduced on real processes by a tester of the mesh.

**Symptom.** A channel with 256 locks was still `resuming` after ten contacts of 3 s at 250 kbit/s.

**Cause.** A resume is one message, and a link discards an incomplete one when it ends. The same held for a large update.

**Fix.** On a live path that has failed or returned within 30 s, or after seven repeats, a handshake or repeated update above 16 KiB is sent as a manifest of its fragments' hashes, and the peer requests what it lacks. A repeat has almost
the same plaintext, so the existing retransmission continues the transfer. The protocol still sees whole messages.
A first update, and any message on a carried path, is still sent whole. Such a packet that has had to wait yields to the shorter messages for its destination, or it would block every contact.

**Rejected.** Pages of locks in the protocol: they would not cover updates, and would change trusted code. Keeping a link's partial message: a repeat is encrypted anew,
and the next contact may be with another neighbor. Sending all fragments at once: a link's queue holds about a second of them.
Fragments on every live path: on a stable link of 5 kbit/s, `burst_on_a_slow_link_keeps_every_promise` then broke the lock bound 32 times.

**Tests.** `state_that_outlasts_a_contact_is_transferred_over_several` in `tests/burst.rs`, and `interrupted_large_message_does_not_block_the_next_contact` in the mesh.
In the first one's scenario, 597 of the burst's 1,200 payments are saved instead of 187, but with 48 slots 489 instead of 595.

**Cost.** One round trip per 16 KiB of such a message, a new message kind in version 4 of the link format, and up to 32 MiB of memory. A reboot restarts a transfer.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
