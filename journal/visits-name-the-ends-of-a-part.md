# Open: ledger visits name the payer and the payee of an open part

**Found by** a tester of [the filed secrets](part-without-its-secret.md), who recorded the requests of real processes.

**Symptom.** With one part of a saved payment open, the requests of its payer and its relay held the lock's condition on the next day, in plaintext beside the signer's key.
A payee that only restarted while a split payment was committed sent it at once. The build before M5 sent it in none of these requests. No money is at risk.

The ledger, and whoever records its requests, can therefore link payer, relays and payee. A relay that records them learns the ends of its lock.
The threat model of 0.3 said that the ledger does not learn the ends of an ordinary lock.

**Cause.** `SecretFilings::list_actions` puts the condition into a signed visit, and only the answer to a visit is encrypted. Only the payer files secrets, and only the payee asks before the deadline.
By the code, a relay asks for every overdue lock, also of a payment that is not split, and the length of the answer grows with the number of parts.

**Fix.** None was attempted. Encrypted requests would exclude whoever records them. Hiding the ends from the ledger needs filings and queries that no account signs, with another quota.

**Tests.** `filed_secrets::payer_visit_does_not_name_an_open_part` and `rebooted_payee_visit_does_not_name_an_open_part` in `lab/conformance` are expected to fail.
