# A relay that lost its store was never paid

**Found by** a tester of channels and a tester of the core, on real processes.

**Symptom.** A relay paid its next hop and lost `data/` before it was paid itself. The next node stayed out of radio range, but visited the ledger. After 90 days the
ledger refunded the relay's incoming lock: the payer kept receipt and money, and the relay was 20.00 short. The claim of an ended reservation was lost in the same way.

**Cause.** A node filed only what paid itself. C4 keeps the proof in the next channel's state, but nothing took it from there to the ledger, except a close, and L4 closes no
channel for a settled lock. A saved payer dropped its secret.

## Who holds a copy

| lost disk | copy | who files it |
| --- | --- | --- |
| a relay's, before it countersigned downstream | the next node's own list | that node, as before |
| a relay's, after that | the next node's state, until the relay drops the lock | **new:** that node, once the lock is 30 days old |
| the same, and the next node stays off the ledger | a saved payer's receipt and secret; a funder's claim | **new:** the payer, until its first hop settles; the funder, as before |
| a relay's, after upstream countersigned | the upstream state | nobody needs to |
| the payee's | the last hop's state; before that no receipt is out (P10) | the last relay, as before |
| the payer's or funder's | every channel after it | the first relay, as before |
| a beneficiary's | [the funder's claim](vendor-loses-voucher.md) | the funder |

No copy is in reach if the next node stays off the ledger for 60 days *and* the payer has no receipt of that lock.
`tests/wallet/known_issues/filings.rs` shows it.

## No rule pays a relay without a copy

Take a payer, a relay and a payee. The payer sends its secret, and from then on nothing from the payee reaches the payer or the ledger.

- In execution A the secret arrives. The payee settles, the relay countersigns, and it loses its disk before it sends anything upstream.
- In execution B the secret is lost. The payee times out and releases, the relay countersigns, and it loses its disk at the same moment as in A.

Afterwards the payee meets nobody. The payer, the relay and the ledger have equal states and inputs in both. A needs the payer's lock paid, or the relay is poorer; B needs it refunded,
or the payer pays for nothing. So each decision is wrong in one of them. Leaving the lock undecided until the payee returns would keep an honest payer's money for ever whenever a payee's device is gone,
which is the commoner fault, and the claim expiry exists to bound that. Having the relay wait for upstream before it countersigns does not help: the payee's own signed settlement binds it.

## A second attempt, which failed

The argument above assumes today's messages, so a later review asked for a design without that loss in which no receipt waits for an upstream hop. `known_issues/lost_settlement.rs` in `lab/conformance` has the two experiments.
The first runs A and B on the real engine, and asserts that the payer and the relay end in equal states.

| design | why it fails |
| --- | --- |
| The wiped relay forces its next channel closed on day 30. A payee that syncs then files the proof, and the old state stands against one that does not. | **Run,** with the close as a request. The relay no longer loses the 0.10, but the old state also undoes every earlier payment on that channel. After an earlier 5.00 from the payee, it ends with 0 instead of 4.90, and the payee's sale is reversed. The relay cannot know which case it is in. |
| A backup in another channel, as for a [hub's voucher](hub-loses-its-vouchers.md) | The voucher exists before the hub risks money, but the proof only after the payee has it. The relay then may reach nobody but the payee. |
| The relay gives the proof to any neighbor while its upstream peer is away. | It narrows the case to a relay without another neighbor, and needs storage, a quota and filings for strangers. Not built. |
| The accept lets the payer compute the proof from its secret, so that the payer can file it. | In B the payer then pays for a lock that the payee has released. It needs a payee that never times out (P11), so every vanished payer would freeze its route for 90 days. |
| The ledger takes a proof after the claim expiry, and charges the offerer's account. | The payer's account may be empty by then. An earlier honest relay is then charged and not repaid, so the loss moves to a node that has kept its disk. |
| A wiped relay may postpone the claim expiry. | Any relay can say that it is wiped, and the payee may still return a day too late. |

The general form: suppose that a payee is paid while it reaches only its relay, and that the two may also refund that lock without a third node. Then only those two know the outcome, whatever the messages are.
With one disk lost and the other node away, the upstream lock must wait for ever or be decided wrongly in one of the two cases. So a design can only make the payment wait for a third node, or give up the payee's timeout.
No second reader has tried to refute that, so the case stays a known issue.

## Split payments

A saved payer first had the receipt of only one part, so the relay of another stayed unpaid. The receipt's message now carries the signatures of the other parts, which the payee stores once all are countersigned.
The payer checks each against its open lock, and files it like its own, also if a settlement saved the payment first. That costs 64 bytes per further part, in the message and in the payee's store.
`part_proofs.rs` in `lab/conformance` tests it.

If that message is lost too, and another part's settlement saves the payment, no copy is in reach; a test there is expected to fail. Only the payee can sign the missing proof. It held the only copies besides the lost ones, and reaches nobody who needs one, so no fix exists while a lock needs its own receipt (P7).
Letting one part's receipt pay every part would change the condition of each lock and the ledger's rules, and is not built.

## Rejected

- **Forcing the unresumed next channel closed.** The relay would submit version 0, and close a healthy channel for one lock.
- **Filing at once.** The last settled lock of every idle channel stays in its state, so the ledger would store a proof for most payments of a quiet town.
- **Filing the state for ended funding locks.** That is done once per lock index, so it misses a later claim, and it shows the whole channel.

**Cost.** One filing per undropped lock and boot, from day 30 [on](filing-after-a-downtime.md). A payer writes and deletes one more record per payment whose receipt precedes its settlement, in commits that it makes anyway.

**Tests.** `filings.rs` in `tests/wallet` and in `lab/conformance`, and the [models with absences](../decisions/long-absences.md).

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
