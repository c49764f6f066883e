# A relay with over 1,024 older locks overlooked a part's filed secrets

**Found by** a tester of [the filed secrets](part-without-its-secret.md), on real processes.

**Symptom.** A kiosk held about 1,130 open locks of absent peers. A later split payment was saved with its part over that kiosk open, and the payee lost its disk. The kiosk did not close on day 30, and the part was refunded.

**Cause.** Each visit compared the filings with the same oldest 1,024 locks. A payee had the same limit on its recovered parts.

**Fix.** Both compare them with all their locks. A query holds only the distinct prefixes, usually one, so it needs no paging.

**Not covered.** From the code, and not reproduced: a payer files the secrets of only 256 saved and 64 committed open parts at a time, and the ledger reads 16,384 prefixes of a query.

**Cost.** Two key derivations for each due lock and visit.

**Test.** `relay_closes_for_filed_secrets_behind_1024_older_locks` in `lab/conformance`. No test in CI has that many locks on real processes.

**Later.** [One condition per set](../decisions/one-condition-per-set.md) replaced the secrets and receipts per part, and their filing (M5).
