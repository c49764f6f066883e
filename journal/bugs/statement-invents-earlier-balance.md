# A statement invented an earlier balance

**Found by** a tester of the ledger's tools.

**Symptom.** After a recovery had left an account a debt, `ledger statement` began with 60.00 "From release 0.1.0", and its changes did not add up to the balance.

**Cause.** The command subtracted the first change from the first entry's balance, which is 0 during a debt.

**Fix.** It starts from an entry with a positive balance, or else from the account's debt. Each row shows the running sum, so a debt is a negative balance.

**Rejected.** A signed balance in each entry: the stored entries lack it, and the response would change for every client.

**Cost.** One more request for an account that never had a positive balance. **Test.** `statements::statement_of_an_account_in_debt_adds_up`.
