# A replayed query read the current accounts

**Found by** a code review of [replayed requests](replayed-ledger-requests.md), and then reproduced on real processes.

**Symptom.** Whoever had recorded a visit or `ledger accounts` could send it again at any time, and read the current balances.

**Cause.** A signature shows who wrote a request, but not who sent it, and the reply was plain text.

**Fix.** The ledger encrypts each reply for the signer, with their pair key and a random salt.

**Rejected.** Storing every nonce, which grows with each visit. An expiry, which needs the node's clock. A challenge, which costs a round trip and leaves the first reply readable.

**Cost.** About 70 bytes for each reply, and a key agreement unless the pair key is cached. The size of a reply stays visible.

**Tests.** `replayed_visit_does_not_read_the_current_account` and `replayed_operator_query_does_not_read_the_current_accounts` in `tests/wallet/ledger_replay.rs`.
