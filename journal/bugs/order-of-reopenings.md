# A later lost channel took the deposit of an earlier one

**Found by** a tester of the fixes for a restored ledger.

**Symptom.** A payment of 20.00 on the earlier channel was missing until the operator credited the payer.

**Cause.** Reopenings are ordered only within a pair, and otherwise follow the visits. The earlier channel needed its whole deposit again, although its close had returned most of it.

**Fix.** The answer to a submission has a signed statement of the outcome, once the channel is closed. The node stores it and returns it with the certificate. If an account lacks its deposit, the ledger repeats the
opening and the close in one step, which needs only each deposit less its payout. No balance becomes negative, pending locks stay pending, and a channel returns once.

A roster's channel gets no statement, since its deposits left no account. The ledger reads that from its entries, because a certificate of 0.3 does not show it. A node deletes the statement when the channel is open again.

**Rejected.** Numbering the openings of each account: a channel that never returns would block all later ones. Repeating the close from a final state: a close by consent has none.

**Cost.** One signature and one record for each close.

**Tests.** `lost_channels_that_used_one_deposit_in_turn_both_return` in `tests/wallet/void_channels.rs`; the ledger's `reopen::closed_channel_returns_once_if_the_accounts_cover_its_net_amounts`
and `reopen::close_of_a_provisioned_channel_has_no_statement`.

## Still open

Only the end that submitted last has the statement. None exists after a close under 0.3, at the end of a dispute window, or with an outcome above 192 KiB. Without it, the channel [needs its whole deposits](lost-opening.md).
