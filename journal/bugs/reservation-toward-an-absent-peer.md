# A wallet reserved through a phone that was off

**Found by** a tester of the fault search's seeds.

**Symptom.** After two failed purchases, a wallet signed an automatic reservation toward a friend's phone that was off, although a live route existed. The money stayed frozen until the friend returned.

**Cause.** The search runs for two hours, so the router accepts a first hop that a carrier must reach. The engine signs the lock at once.

**Fix.** Outside a partition, an automatic reservation reports such a route to the router as unreachable instead of signing. In a partition it still signs, since only carriers deliver there.
Changing the router's rule would also have changed payments with long timeouts.

**Cost.** None was measurable. In the first six hours of a prepared town of 420 nodes, 73.9% of the counter payments were on time before and after, and 20.5% and 21.5% of the remote ones. That is one run each, without the drain.

**Test.** `automatic_reservation_avoids_a_peer_that_is_off`.
