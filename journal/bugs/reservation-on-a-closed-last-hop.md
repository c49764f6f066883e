# A reservation on a closed last hop waited for the vendor's own ledger visit

**Found by** a tester who ran real processes under load and faults, in two cases. In both, all nodes were in contact and the vendor's kiosk reached the ledger.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The vendor refilled its channel and rebooted. A voucher stayed `committed`. | Only the node's own visit counted as this boot's outcome (V3). | An outcome that the ledger signed with this boot's nonce counts too (L9). |
| The vendor was restored from its phrase after the close. The reservation never ended. | A peer sent no certificate of a closed channel, so no close by proxy started. | It also sends that of each closed channel with a pending lock. |

**Rejected.** Sending the certificates of closed channels without a pending lock. Until a visit through the peer, the restored wallet would show each one's opening balance.

**Cost.** It does show that balance, as closing and estimated, for a channel with a pending lock. The answer to a query has one more certificate for each. [Invoices may wait for it](invoice-waited-for-a-superseded-channel.md).

**Tests.** `tests/wallet/closed_last_hop.rs`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
