# A channel that the ledger had lost stayed void

**Found by** a code review of [the fix for a lost roster](lost-roster.md), and then reproduced on real processes.

**Symptom.** Two wallets opened a channel after the ledger's backup, and one paid 20.00. After the restore the deposits were back in the accounts, and the payment was reversed. A refill had the same effect.

**Cause.** Only a repeated roster funded a void channel.

**Fix.** Each visit returns the certificate of every such channel. After an accepted loss, the ledger takes both deposits from the accounts again, as soon as they cover them. One end's visit suffices.
It skips no generation, so a payer cannot displace an earlier channel with a later one. A roster's certificate has its own signature domain, and still waits for the roster.

**Rejected.** New money for the deposits: the restored accounts hold them already.

**Cost.** One more visit after a restore, and a certificate in every visit while its channel is void. Release 0.3 signed both kinds of certificate alike. So if a roster of 0.3 is lost and the accounts cover one
of its channels, they fund it, and the operator credits that deposit with `ledger fund`.

**Tests.** `payment_survives_the_loss_of_its_channel_opening` and `payments_survive_the_loss_of_two_refills` in `tests/wallet/void_channels.rs`.

## Still open

The channel stays void while an account lacks its deposit, as when a withdrawal or a channel with another peer came first. Its payments are kept, and return once the operator credits the difference.
Opening it anyway needs accounts with debts, whose money the payee could withdraw although nobody has paid it in. That was not built.

**Expected to fail:** `lost_opening_returns_although_its_deposit_was_debited` in `tests/wallet/known_issues/old_ledger.rs`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
