# A phone that keeps its connection is never found as a gateway

**Found by** a tester of payments under load.

**Symptom.** All nodes but one phone lost the ledger. The phone's uplink then stayed unused: `channel sync` exited with 5 at the others, and no kiosk refilled. The same followed when the phone had no link in the first 10 s of its window.

**Cause.** A phone announces only at 0 s and 4 s of a window (`uplink/announcer.rs`), and a kiosk that is still online ignores that. A later sync starts no new window, and a kiosk passes on no query.

**Fix.** A phone announces itself again right after its own sync, at most once a minute. Queries by offline kiosks lost, since a town without an uplink would carry them all the time.
A timer at the phone lost too: at the start of an outage, every phone would announce a connection that it has lost.

**Cost.** An online phone signs and sends one frame to its kiosks every 2 minutes, while its radio is on.

**Test.** `phone_that_keeps_its_connection_into_an_outage_is_found_as_a_gateway`.
