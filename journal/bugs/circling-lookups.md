# A packet for a forgotten phone circled until its hop limit

**Found by:** counting packets by kind in `storm` at 630 nodes. An hour after the stalls had closed, one probe a second caused 228 transmissions a second, against 5 to 18 by day.

**Cause:** A kiosk that holds a packet for an unknown phone starts its lookup again if it is not the resolver that the lookup should have reached, because it may have been one only during a cut.
That test also matched the kiosk that a resolver had *named*, once that kiosk had rebooted or its forwarding pointer had expired. The packet then went to both resolvers and back, again and again.

**Fix:** Only a packet that is addressed to a resolver starts again.

**Test:** `a_packet_stops_at_a_named_home_that_has_forgotten_its_phone` in `crates/mesh/tests/mesh/location.rs`.

The cause was found by reading the code, and the night of that town was not run again. In two days of `storm` at 315 nodes with the fix, probes took about one transmission a second at night.
