# A late failure report made a present phone absent

**Found by** two tests of `pay-all --dry-run` on real processes, which failed in 8 of 30 runs on a loaded machine.

**Symptom.** Seconds after the start, a quote failed with "No answer from the payee reached relay X in time", although every node was in contact.

**Cause.** A kiosk sent a sync hint to a new channel peer before the resolvers had that phone's binding, so the packet was held. The phone's first packet arrived 140 ms later.
After 500 ms the held packet was reported as unreachable, and the report overrode the newer sign of life. The kiosk then refused every probe toward the phone until its first ping, 5 s later, which is a quote's idle timeout.

**Fix.** A report counts only if its destination has not been heard since the packet was sent. If the phone has left meanwhile, the next packet's report or the departure notice shows that.

**Wrong guesses.** The urgency of a quote's echo, the pauses of a shared radio, and the rate limit of the kiosk map. A trace of the held packets and the path estimates showed the cause.
A first fix dated a local packet by the start of its hold, and 1 of 40 runs still failed: the packet had waited at the other resolver before.

**Test.** `failure_of_an_earlier_packet_leaves_a_phone_that_was_heard_since_reachable` in `crates/mesh/tests`.
