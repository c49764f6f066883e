# A relay closed after 30 days although the payee had lost nothing

**Found by** a tester of [the filed secrets](part-without-its-secret.md), on real processes.

**Symptom.** One part saved a split payment. The other part's relay then had no radio link for 31 days, and every node kept its disk and visited the ledger. The relay closed its channel with the payee.
Without the payer's visits, or in the build before M5, the channel stayed open and the part settled at the next contact. No money is lost, but the two need a new channel.

**Cause.** A relay closed for any filing of secrets. It did not learn whether the payee had filed its own proof (L3).

**Fix.** A relay that finds a filing asks whether the lock's proof is filed, and closes only if it is not. A payee files the proof of a part from day 29.
Without that lead, a relay that is online would always be first, since a payee needs one visit to learn the time and another to file.

**Still open.** The relay closes if the payee has made no visit between day 29 and the relay's first one after day 30. To the relay, such a payee looks like one that has lost its disk.
Its own next visit may be 30 days later and the payee's 30 days after that, which is past the claim expiry, so it cannot wait.
A payee that filed as soon as it saw the secrets would narrow this, but would [name its lock](visits-name-the-ends-of-a-part.md) from the first day.

**Cost.** At first one more exchange before such a close, which [could lose the part](close-for-secrets-in-a-short-contact.md). The answer with the filing now shows the proof too.

**Tests.** `relay_keeps_its_channel_with_a_payee_that_holds_the_proof` in `filed_secrets.rs` of `tests/wallet` and of `lab/conformance`. There, `relay_keeps_its_channel_although_it_visits_before_the_payee_files` is expected to fail.

**Later.** [One condition per set](../decisions/one-condition-per-set.md) replaced the secrets and receipts per part, and their filing (M5).
