# A restored wallet said that the right ledger had no account for it

**Found by:** a tester of the operator's tools.

**Symptom:** For 30 days after a ledger's recovery, a restored wallet warned that the wrong ledger may be answering.

**Cause:** The node inferred a missing account from still counting as restored after a view. X8 keeps that flag for another reason.

**Fix:** The warning needs a view without a balance.

**Cost:** None.

**Tests:** `restored_wallet_finds_its_account_after_a_recovery`.
