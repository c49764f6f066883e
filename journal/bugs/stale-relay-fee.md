# A payer paid a distant relay's old fee

**Found by** a review of the documented limits.

**Symptom.** Without a quote, a payment shortly after a relay had lowered its fee paid the higher one.

**Cause.** The payer takes fees from its routing table, which learns a distant change late. A relay refused too low a fee, and kept any higher one.

**Fix.** A relay releases a lock or funding lock with any other fee than its own, and names its policy. The payer retries the route with that.

**Rejected.** A search before every payment costs airtime and a round trip although fees rarely change. The relay cannot return the excess: a lock settles whole.

**Tests.** `routes::lowered_fee_of_a_distant_relay_is_paid_without_a_quote`, and `failures::lowered_fee_of_a_distant_relay_is_followed_at_once` in `crates/routing`.

**Cost.** Lowering a fee now costs each uninformed payer an attempt, as raising it does. Where locks are carried, that can use up a payment's time.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
