# An authenticated link read an untagged frame when its sequence number wrapped

**Found by** a tester of the guards and limits.

**Symptom.** A proxy without keys replaced one frame in 256 with its own, and the receiver took it for the neighbor's.

**Cause.** A restarted neighbor has no keys, so an untagged frame with a session number and sequence 0 was passed to the link. Only a new session number ends the authentication. With the current one, the link read the frame as data.

**Fix.** An untagged frame with the current session number is not read, and neither is its acknowledgement. It draws a probe, and if it is repeated after 2 s without a valid tagged frame, the session restarts.

**Rejected.** Only dropping it: a neighbor that a stray hello has restarted keeps its session number, and would repeat its own hello in vain.

**Cost.** One probe for a hello that arrives after the handshake.

**Test.** `proven_link_reads_no_untagged_frame_of_its_session_when_the_sequence_wraps`, and `tests/wallet/forged_frames.rs` on real processes.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
