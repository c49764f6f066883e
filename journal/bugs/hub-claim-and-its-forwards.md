# A hub's claim and its forwards disagreed

**Found by** a tester of [hub channels](../decisions/hub-channels-in-the-engine.md). No case lost money.

**A balance counted one lock twice.** The ledger can complete a hub's claim with the payee's filed proof while the forward is still open (H9). The hub then showed the claim as income and the forward as its own money:
a gain of 0.11 instead of 0.01. Random walks with closes and expiries found it in 3 of 16 models within 150 seeds; the searched models stop before such a sync.
A forward now counts as paid once the claim counts its incoming lock. Test: `hub_does_not_count_an_open_forward_that_its_claim_has_paid`.

**A claim returned one signature for all parts.** The hub proved every lock of a set with the first proof that it held. A funder that missed the settlements had only that signature, so a payee that had
lost two parts never showed the sale (M4b). The hub now uses each forward's own proof, and the funder assigns the claim's proofs to its locks in order. Test: `claim_returns_the_signature_of_each_lost_part`.

The ledger has only one proof per condition, so a claim that it completed still had this defect. The hub now files the signature of each part together with its proof (M4c), and the payee asks the ledger as before.
That keeps no lock longer, and names no further condition. Test: `split_payment_is_shown_although_the_ledger_completed_the_claim_with_one_signature`.

| rejected | why |
| --- | --- |
| Keep and file each displaced signature, as a relay does (M4c) | A funder can hand the hub a claim with one signature, and so hold a vendor's lock slot for 120 days without closing a channel. |
| Name each lock's index in the voucher | The relays would learn the number of payments. |

**A hub and a wiped funder exchanged messages without end.** The hub asked for the close. The funder had no record, and answered with a close request and a total of zero. The hub ignores that request (H7), and sent
its higher claim with the same status, which the funder answered again, until its first hop returned the record. A hub now leaves the delivery of its claim to the hops.
Test: `close_request_to_a_funder_without_a_record_starts_no_message_loop`.

**The checker.** Four excuses were wider than the limits of the promises:

| excuse | was | is |
| --- | --- | --- |
| `failed` after `committed` | any time, while the last lock stays open | the grace period has passed at the answer, or the history has `claim_period_skipped` |
| a signed lock in no state | any hub channel that has ended | the funder has reached no later version |
| unfinished after the drain | any committed hub lock over an absent relay | and no hop has settled it |
| a busy node after the drain | every node, if one hub had lost its first hop | the ends of the funding locks that this left open, after a fault outside the guarantee |

**What held.** Walks with a hub that is the funder's channel peer, two hub channels at one hub, two nodes that are each other's hub, ledger restores, restored files and keys, and each party dishonest.
On real processes: a payment id after the funder's old and empty disk, 30 concurrent payments over three hub channels, a refund, and forced closes with an open lock and a wiped hub.
