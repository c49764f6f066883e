# A saved payment whose part the ledger refunded (L10, P12)

**Found by** testers of the protocol, the core and the channels, on real processes of release 0.3, with every node honest.

**Symptom.** A payment of 80.00 in two parts was `saved`, and its payee had 30.00 or 50.00. With an old channel list, a payment of one part
was `saved`, and the relay kept all of it. A plain restart while the payee's channels closed was enough.

**Cause.** A payee that has timed a lock out, or cancelled its invoice, releases it at the ledger if the channel is closed. After a boot it took the
payer's secret for any lock that its stored outcome showed as pending, since a frozen channel was exempt from the fence of P12. The release could
have been applied already, be in flight, or wait at the channel peer (L9).

Reading the rule gave two more cases. An old copy of a frozen channel that was not paid out gave a receipt, although the peer held the release; a tester of the core found that too.
And a release in the stored list of an old copy was repeated at the ledger, although a later copy had signed the receipts.

| option | verdict |
| --- | --- |
| Store the release before sending it | No. The store may be old or gone. |
| Wait for this boot's view of the ledger | No. The release may arrive after it. |
| A boot counter in each request | No. It is restored with the disk. |
| Forbid releases once the payee has asked to keep its locks | No. An abort must still refund, and a payer could send it before the boot and the secrets after. |
| The ledger counts each fence | Sound, but a replayed request would change the ledger. |
| The ledger holds one boot nonce per end, replaced by compare-and-swap | Chosen. No boot knows a later one's nonce, and the node stores nothing. |

**Fix.** A release names its boot, and has no effect under another boot's fence. The answer that shows the fence also shows the outcome after it.
A recovered lock now needs a fence on every channel: the peer's, or the ledger's once the channel is closed. The close at first voided a payee's stored release
on an unresumed channel, which [cost a relay its money](signed-release.md). The ledger's wire format is version 4, so it applies no request of release 0.3.

**Cost.** After a reboot, a lock on a frozen channel waits for the payout and then for one ledger visit, or two if an earlier boot has fenced. The peer
can make them (L9). If the payout comes after the lock's 60th day, the payment is refunded on every hop. A timeout that was never
delivered no longer survives a reboot followed by a close: that lock waits for its payer if it is a part. Open channels are unaffected.

## Why the checks missed it

- `split-close` ran without a fault or a timeout, and `release-by-proxy` had one part, whose proof the ledger drops.
- No model delayed a ledger request, or restored the channel list alone.
- In the fault search the ledger answered every node or none, and a visit took 0.1 s, so no boot fell between a release and its answer.

The models now have the faults `DelayedVisit` and `OldChannelList`.

| rule | `split-ledger-release`, 2 faults | `split-forwarded-release`, 1 fault |
| --- | --- | --- |
| the old one, kept as the defect `NoLedgerFence` | wrong balance | wrong balance |
| the payee waits for this boot's view, and the ledger ignores the fence | wrong balance | wrong balance |
| the fence | passes, 42,179 states | passes, 11,593 states |

The first version of both models passed the second row: they allowed a rebooted payee one visit, and it needs two. The random executions pass on fresh seeds,
1,000 to 1,399 of `mixed-ledger-faults` and 1,000 to 1,599 of `mixed-ledger-release`. The first has no disk loss, with which it ran into [parts that wait for each other](../decisions/incomplete-sets.md).

The fault search now loses requests and answers, and delays requests. Its seeds from 1,000,000,000 cut a split payment's payee off at the commit, close its channels, cancel the invoice and reboot it.
130 of them pass, and so do 400 with the old rule. A simulated empty disk also reverts the channel list, so no payee booted with a stored outcome that showed the part as pending,
and a plain reboot kept the release of the other part. The seeds from 2,000,000,000 restore an old store beside the newest list, answer no visit, and have no other fault of a node.
With the old rule 15 of the first 60 fail, and with the fence none of the first 100.

The first kind also found a stall. A rebooted payee without the ledger never refused a part that its stored outcome showed as refunded, so the other part stayed locked.
It now does.

**Tests.** `tests/wallet/ledger_fence.rs`, in which release 0.3 pays 100.00 of 150.00; `ledger_fence.rs` in `lab/conformance`; the two models, and the random
executions `mixed-ledger-faults` and `mixed-ledger-release`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
