# A failed handshake was final

**Found by** a tester of the mesh, with one flipped bit in an `Identity` frame, and a tester of the connectors, with a reconnect that reused its link id.

**Symptom.** The link was listed and acknowledged frames, but carried no payment for as long as it stayed up.

**Cause.** Frames have no tag before the proof. A corrupted one is acknowledged, and a hello of the previous connection makes one end change its nonce unnoticed.
Either way the neighbor became `Distrusted`, and nothing challenged it again.

**Fix.** A link whose neighbor stays distrusted for 4 s beyond the proof timeout starts a new session. The delay doubles up to 64 s. In the new session the neighbor
is distrusted until its proof arrives, so a false claim gains no time.

**Rejected.** A checksum, or keeping the nonce over a restart: each covers one trigger only.

**Tests** in the mesh: `failed_handshake_is_repeated`, `link_recovers_from_the_hello_of_an_earlier_connection_with_its_id` and `repeated_handshakes_back_off_and_never_trust_a_false_claim`.

**Cost.** A neighbor that never proves its key draws a handshake about once a minute.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
