# Ledger visits named the payer and the payee of an open part

**Found by** a tester of [the filed secrets](part-without-its-secret.md), who recorded the requests of real processes.

**Symptom.** With one part of a saved payment open, the requests of its payer and its relay held the lock's condition on the next day, in plaintext beside the signer's key.
A payee that only restarted while a split payment was committed sent it at once. The build before M5 sent it in none of these requests. No money was at risk.

**Cause.** Filings and queries named the condition, and only the answer to a visit is encrypted. A relay asked for every overdue lock, also of a payment that is not split.

**Fix.**

- A filing is named and signed by a *filing key*: the payer's one-time key, offset by the hash of the lock's payload. Every hop can derive it, and only the payer can sign with it. A filed proof has no payload, so it does not lead to the filing.
- A query asks for all filings of the last 90 days, and the node picks its own. If more than 256 match, it asks again with 4 more bits of each key, so a flood costs privacy and visits, but no secret.
- Both are encrypted for the ledger under the visitor's key. A relay that records requests could otherwise find its lock's filing key, or replay the request in its own visit.
- A node asks only after the deadline. Relays first asked only from day 30, which [took too many exchanges](close-for-secrets-in-a-short-contact.md).

| rejected | why |
| --- | --- |
| The payer files only at the close of L4, which shows the lock anyway, and that postpones the claim expiry by 30 days | It needs no query and no early close. But an absent payee would freeze its relays for 120 days, and the promise is 90. |
| A visit that a one-time key signs | The address and time of the connection link it to the account's visit, and no quota applies. |
| A filing key from each relay's onion secret | It would remove the rest below. A payer stores no keys of its relays, and one for the last relay alone would show that relay its position. |

**Still open.** The ledger can derive the filing key from a submitted state. So if a channel closes with such a part open, the ledger learns its payer. From day 60 the closes of L4 show the whole route anyway.
A recorder still sees that an account files or asks for some secrets, and a relay can compare that with the time at which its filing appears.
From day 30, L3 makes payer and payee of any open lock file its proof, and a relay that is about to [close](early-close-for-an-intact-payee.md) names the condition to the ledger.

**Cost.** A node that asks gets up to 256 filings of about 400 bytes with each visit. Its first query takes one more visit. The ledger cannot tell whether a pending lock waits for a filing, so a closed channel has a quota of one a day for each.
No message of the mesh changes, and the towns were not run again.

**Tests.** `filed_secrets.rs` in `tests/wallet` and in `lab/conformance`, where `ledger_cannot_match_a_filing_to_a_submitted_lock`,
`payee_visit_does_not_name_a_lock_that_is_open_for_31_days` and `relay_of_a_committed_part_learns_no_condition_of_another_part` are expected to fail.

**Later.** [One condition per set](../decisions/one-condition-per-set.md) replaced the secrets and receipts per part, and their filing (M5).
