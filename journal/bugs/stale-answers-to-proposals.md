# A node's own answers to proposals overruled its user

**Found by** testers of the core and of the operator's commands, in five forms. "Withdrawn. No money has moved" was followed by a channel with that money, with
the peer off or during a slow visit. A proposal vanished, and the channel opened without its deposit. A changed proposal was never accepted. Crossing
proposals caused about 150 ledger visits a second.

**Cause.** A node computed its answers from one view, and sent them in the next visit as ordinary `Open` actions. The ledger stores an `Open` that matches nothing
as a proposal, in place of the sender's own. So a late answer renewed, replaced or invented one, and each answer caused another visit at once.

**Fix.** Answers have an action of their own, `Answer`, which never changes a proposal. The ledger applies it only if the pair's current proposals still give that
opening, by the function that the node uses. For crossing proposals it keeps the first end's signature in memory until the second arrives; nodes repeat theirs
at each visit. Only a new answer brings a visit forward. A withdrawal fails if the pair's channel has opened under the merged id.

Rejected: dropping the answers from a visit that has a user's request. The peer can change its proposal after the visit has left, and the merged proposal would
still replace the id that the user was told to withdraw.

**Tests.** `tests/wallet/proposals.rs`.

**Cost.** A new ledger action. If the ledger restarts between the two answers to crossing proposals, the first end must visit again.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
