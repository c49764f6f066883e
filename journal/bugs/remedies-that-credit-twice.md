# Three printed remedies created or dropped a roster's money

**Found by** a tester of the town's tools.

| text | what following it did |
| --- | --- |
| The refusal of `town join` said to have the account funded. | The roster had credited that money, and the resident had moved it into her own channel. She then owned it twice. |
| `recovery status` advised `ledger fund` for a debt. | The debt came from a lost roster, whose repeat credited the money again. |
| The repeat of a lost roster said to remove a pair that had opened its own channel. | Both deposits were then never credited, and the resident kept a debt. |

**Cause.** Each text was written for an account that no roster had funded.

**Fix.** They name the roster's credit and the order of the steps. The ledger cannot refuse such a `ledger fund`, since a member may really pay in.

**Tests.** `remedies_for_a_lost_roster_with_a_replaced_channel_keep_its_money`, and the refusal in `tests/wallet/town/join.rs`.

**Open.** The same tester found that an old roster undoes a demotion (`repeat_of_the_first_roster_keeps_a_later_demotion`). Rosters have no order, so the ledger cannot tell that from a promotion.
Another tester found that the new refusal of `town join` claims the credit also while the ledger has lost the roster (`refusal_of_a_join_claims_no_credit_that_the_ledger_has_lost`).
