# A home from a roster of 0.2 showed too little as an exact sum

**Found by** a tester of whole towns, on real processes.

**Symptom.** With 50.00 in a channel and 10.00 in its account, the upgraded wallet showed "You own 50.00", not marked as estimated, until its first ledger visit.

**Cause.** That roster wrote a balance of zero into every channel list, and the wallet took it for the ledger's answer.

**Fix.** The sum is estimated while a home that knows its ledger has neither a credential nor a revision. Later rosters store the first, and a visit stores the second.
The figure stays too low until then: the home is the same whatever the account holds.

**Rejected.** Testing the list's format version, which the first boot rewrites. Testing only the credential, which a key that the operator has not enrolled never gets.

**Cost.** Any other upgraded home without a credential is marked too, until its next visit.

**Test.** `owned_amount_is_estimated_until_the_home_has_read_its_account` in `tests/wallet`. It builds such a list, and does not run release 0.2.
