# Five commands gave a false cause or no note

**Found by** testers of the clients and of the operator's tools.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `town join` said that a lost roster had credited the deposits. | A wallet cannot tell a lost credit from a spent one. | The refusal names both, with their remedies. | `refusal_of_a_join_claims_no_credit_that_the_ledger_has_lost` |
| `recovery end` was silent about the removed proposals. | Only the reference said it. | It prints a note, as does `dismiss`. The proposals are still removed. | the same |
| `history --csv` of a restored wallet looked complete. | Only `takings` checked for a loss. | The export uses that check for its span. | `export_of_a_restored_wallet_warns_that_it_may_lack_payments` |
| Closing a merely offered planned channel printed "withdrawn". | The node treats it as a proposal, since a sync may carry its consent. | The answer says that the roster still offers it. | `close_of_a_merely_offered_channel_claims_no_withdrawal` |
| `status` omitted a refused refill. | Only the channel showed it. | The text of `status` warns of it. | `status_names_a_refused_refill_until_another_succeeds` |

**Cost.** One more request in `history --csv`, `status` and a withdrawal.

**Not changed.** `channel close --all` still exits with 0 once every close is stored. Programs rely on that with an absent peer.
