# An `unknown` payment held a fresh invoice

**Found by** a tester of the fix for failed ids. After both ends had lost a store, `pay INVOICE --id X` answered `unknown`, and the advised payment without `--id` was refused as a second one.

**Cause.** Every payment that has not failed holds its invoice at the payer.

**Fix.** An id that is new may pass an `unknown` payment of the same invoice. The payee takes locks only for an invoice of its current boot, and only once.

**Test.** `unknown_payment_does_not_hold_a_fresh_invoice`.
