# Open: two relays take the fee of the one between them

**Found by** a review of the documented limits.

**Symptom.** The payment is saved and the payer pays every fee, but both locks of the honest relay are refunded. It loses nothing and earns nothing.

**Cause.** Every hop has the same condition. The last relay passes the proof directly to the first, and releases its own incoming lock.

**Not fixed.** It needs a different secret for each hop, as with adaptor signatures. That changes locks and receipts, and one filing at the ledger would no longer pay every hop (L1).

**Expected to fail:** `known_issues::relay_between_two_colluding_relays_earns_its_fee` in `lab/conformance`.
