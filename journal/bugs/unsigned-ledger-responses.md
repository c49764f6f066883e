# A repeated response confirmed a rejected withdrawal

**Found by** a tester of the security guards.

**Symptom.** A proxy without any key answered a second `ledger withdraw` of 100.00 with the response to the first. The command exited with 0, although the ledger had rejected it.
A forged rejection made a withdrawal or a `channel open` that had taken effect report that it had not.

**Cause.** Only account views were signed. The client took every other reply, every error and the version byte as the ledger's.

**Fix.** Every command has a nonce. The ledger signs its response, a rejection too, with the hash of the request, and the client verifies it with the operator's key.
Any other response leaves the outcome undecided. So does a view of another or an old ledger, for a request that the visit had sent.

**Rejected.** TLS: it needs certificates, and a client still could not trust a ledger that has another key. Signing the errors of visits: they are rare, and a repeat decides them.

**Cost.** One signature for each command, within wire format 4. With another ledger's key or another wire version, a command that writes exits with 4 instead of a final error, and names the same cause.

**Tests.** `tests/wallet/ledger_responses.rs`.
