# Open: a phone that keeps its connection is never found as a gateway

**Found by** a tester of payments under load.

**Symptom.** All nodes but one phone lost the ledger. The phone's uplink then stayed unused: `channel sync` exited with 5 at the others, and no kiosk refilled. The same followed when the phone had no link in the first 10 s of its window.

**Cause,** by a reading of the code. A phone announces only at 0 s and 4 s of a window (`uplink/announcer.rs`), and a kiosk that is still online ignores that. A later sync starts no new window, and a kiosk passes on no query.

**No fix was tried.** An online phone could announce at each sync, or at each new link to a kiosk. Or a kiosk could query its neighbors and channel peers while it is offline.

**Test.** `phone_that_keeps_its_connection_into_an_outage_is_found_as_a_gateway` is expected to fail.
