# A payment on a void channel was `failed`, and then paid

**Found by** a tester of the ledger's tools.

**Symptom.** The payee had signed its settlement when the ledger lost the channel. The payment became `failed` and its invoice `expired`. The operator entered the deposits again, and the channel paid 10.00.

**Cause.** A void channel counts as closed, and shows no locks. Only [the relay](relay-refunded-a-void-lock.md) allowed for its return, and only with an intact store.

**Fix.** A void channel that can be funded again decides nothing, until it returns or a new channel of the pair forfeits it. A review of every test for a closed channel found these cases:

| Role | Before | Now |
|---|---|---|
| Payer | took a refusal as final; an old store failed a pending payment | waits for the first hop, and keeps its proof |
| Payee | signed a refusal, and ended the invoice | stores the secret; the channel's stored locks hold their invoices |
| Any old store | counted the channel as verified | stays unverified, unless it had resumed the channel |
| Relay with an old store | released its incoming lock, and paid the next hop later | needs a countersigned fence; a summary omits the channel |
| Funder and beneficiary | showed the reservation as `closed`; an old store ended a paid invoice | show `closing`, and decide no commit |

**Rejected.** Tracking the payee's locks while the channel is void: a lock that the lost ledger had refunded would count as accepted when the channel returns. They are recovered then, as after a boot.

**Cost.** If the pair gets no channel again, such a payment stays `committed`, its invoice `checking` and a reservation `closing`. A node that restarted and found the channel void before it resumed waits as for an
absent peer: earlier invoices stay `checking`, and a relay keeps a recovered lock for that peer. New payments and sales do not wait. The towns were not run, since none has a void channel.

**Tests.** `void_answers` in `tests/wallet` and in `lab/conformance`.

## A node that lacks the lost channel (X8)

A node whose channel list lacked the lost channel took the ledger's list for complete, and answered as if the channel had never existed. A relay so refunded a lock that it later paid.
The first guess was that a fix makes such nodes wait for ever. But every wallet must sync within 30 days, so the ledger's list is complete again 30 days after the recovery's end, once the late statements are decided.

Until then a view says that it may lack channels, and the node asks the peer, as it does without a ledger. Counting only the unheard accounts would miss a peer that the ledger no longer knows at all.
The first version also distrusted the list for heard peers, and the complete search of `ledger-loses-decision` found a lock that then waited for an exchange on a closed channel.
The cost is that a recovered lock toward an absent and unheard peer without a known open channel waits for up to 30 days after a recovery.

**Tests.** `relay_without_a_channel_list_is_paid_although_the_recovery_ends_without_its_payee`. The model `recovery-ends-without-payee` fails with the defect `TrustRecoveredList`.

**A skipped peer.** A code review found that `ledger recovery skip` stores a report, so the skipped peer counted as heard. If the ledger knew an earlier channel of the pair, the relay again refunded a lock of 10 cents and then paid it.
A peer now counts only with a report from a complete channel list, which neither a skip nor a restored wallet gives. A wallet's own report replaces the skip.
Test: `relay_without_a_channel_list_is_paid_although_the_operator_skips_its_payee`.

**The history.** X8 covered locks, but any view still verified the history (S10h), so a restored payer denied its payments on a lost channel. Such a view no longer counts.
A condition for each payee was the first plan, but a lost channel may have paid any payee. The fear that every batch would need `--force` was wrong: batches rely on the known channels and on S11.
The cost is that for 30 days after a recovery, a rebooted wallet answers `unrecorded` for an unknown id, and fails an unmarked id only with its payee's refusal, as it does without a ledger.
A restored wallet stays restored as long, so its batches do need `--force`.
Test: `restored_payer_denies_no_payment_on_a_lost_channel_whose_peer_is_unheard`.
