# Open: a payer pays a distant relay's old fee

**Found by** a review of the documented limits.

**Symptom.** Without a quote, a payment shortly after a relay has lowered its fee pays the higher one.

**Cause.** The payer takes fees from its routing table, which learns a distant change late. A relay refuses too low a fee, and keeps any higher one.

**Not fixed.** A search before every payment would cost airtime and a round trip. A relay that refused a higher fee would fail attempts that succeed now.

**Expected to fail:** `failures::lowered_fee_of_a_distant_relay_is_followed_at_once` in `crates/routing`.
