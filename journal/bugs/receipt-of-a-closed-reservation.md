# A restored vendor's paid invoice stays unknown after the reservation's close

**Found by** a tester of recent fixes, on real processes. **Open.** No fix was tested.

**Cause, by reading.** The close ends the beneficiary's query before its answer is built, so the funder returns no receipts.

**Proposed fix.** Keep the query until the funder has echoed it.

**Test.** `lost_receipt_is_returned_although_the_funder_has_closed_the_reservation` in `lab/conformance/tests/conformance/funder_records.rs` passes only while the bug exists.

**Fixed later, as proposed.** The close still verifies the history, but the query stays if the store lacks receipts, also across a reboot. The record stays active for it until the claim expiry.
A funder without a record now echoes the query: without that, its close request and the query would have answered each other for ever. The test passes, and two more cover the reboot and that funder.
