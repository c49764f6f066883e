# A short contact redeemed nothing, and a restored vendor closed its reservations

**Found by** a tester, on real processes.

**A short contact.** A channel with deferred claims polled for its peer at up to 10 s, so a contact of 5 s could end without a redeem. The mesh's report of a new link or route now wakes the channel.
The poll stays, because the mesh reports routes only for tracked peers. `claim_is_redeemed_as_soon_as_the_channel_peer_is_in_reach` tries each phase of the poll.

**A restored vendor.** The admission limits were applied to every lock without a record, against the relay's funds of that moment. Later sales had reduced those, so a vendor with a lost store asked to close valid reservations.
The limits now apply on arrival only. Exempting every recovered lock would have exempted those that arrive in the resume after a plain reboot, so the exemption needs a loss that this boot has found.
The tests are the two `admission_limits_*` in `lab/conformance`.
