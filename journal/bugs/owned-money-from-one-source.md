# "You own" was up to twice the truth, or zero

**Found by** testers of channels, storage, the operator's tools and the clients' record, in eight cases.

**Cause.** The figure added totals of different ages, and subtracted other totals to correct them. Each pair that did not match was an error:

| Case | What did not match |
|---|---|
| A saved split payment still counted | A part was recognized by a lock below the payment's amount, but the lock includes fees |
| An unsigned reservation lowered a relay's figure, and raised it after a boot | The reservation's record said "locked"; the queue that corrected this is lost at a boot |
| A deposit counted in the account and in its channel | The peer reported the channel, and the account was that of the last visit |
| An old channel list counted a channel beside its successor | Only the ledger could mark a channel as paid out |
| A wallet restored during its own close showed the opening balance | Only the peer's submission was compared with the store |
| A restored wallet showed another wallet's account | `restore` checked only the list's channels |

**Fix.** `Engine::compute_holdings` walks the places that hold money (the account, signed balances and signed locks) and counts each once. Records only decide whose a lock's money is.
The deposit of a channel that only its peer has reported is deducted until the ledger lists it; the channel list keeps such a channel among its proposals, which needs no new format.
A channel with a successor counts as paid into the account. `restore` also checks the list's proposals and credential, and drops the account's balance if nothing names an owner.

**Rejected.** Deducting the deposit from the stored balance: that saturates at zero, so a payout that arrives later counts twice. Taking an old store's balance as the payout of a replaced channel: it can be too high by all that was paid since.

**Where no figure is right.** Take a copy of a home, after which the wallet pays 1.00 in one run and 2.00 in another, closes its channel, and opens a new one with the same deposit.
Restored without the ledger, the copy has the same disk and hears of the same new channel in both runs, but owns different amounts. It used to state its lower bound as a fact.
`is_owned_estimated` now marks the figure, in the API, the bindings, `balance` and the page, while a channel has not resumed, or the account predates a restore, a payout or a deposit.
A rolled-back disk looks like a reboot, so the mark also shows after each start until every peer has answered.

**Tests.** `tests/wallet/owned.rs`, and `holdings.rs` of the conformance tests. Every state that the models check now compares the figure of each node that kept its disk with the range that the payments allow (`Violation::WrongHoldings`).

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
