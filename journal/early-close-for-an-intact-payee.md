# Open: a relay closes after 30 days although the payee has lost nothing

**Found by** a tester of [the filed secrets](part-without-its-secret.md), on real processes.

**Symptom.** One part saved a split payment. The other part's relay then had no radio link for 31 days, and every node kept its disk and visited the ledger. The relay closed its channel with the payee.
Without the payer's visits, or in the build before M5, the channel stayed open and the part settled at the next contact. No money is lost, but the two need a new channel.

**Cause.** `SecretFilings::update_outgoing` closes for any filing of secrets. The relay does not learn whether the payee needs them, or files its own proof (L3).

**Fix.** None was attempted. The ledger could omit the secrets of a condition whose proof is filed, although a relay that visits before the payee would still close.

**Test.** `filed_secrets::relay_keeps_its_channel_with_a_payee_that_holds_the_proof` in `lab/conformance` is expected to fail.
