# One condition for all parts of a split payment (M1 to M4, L7)

## Problem

Each part had its own secret and receipt. A payee that lost its disk between two parts could not prove the open one, although the payer held a receipt for the whole amount.
Release 0.4 repaired that by filing encrypted secrets at the ledger (M5), with prefix queries, quotas, proof tags and early closes. Seven known issues came from that repair:
[two](../bugs/part-of-a-payment-saved-late.md) [losses](../bugs/close-for-secrets-in-a-short-contact.md), a [limit](../bugs/secrets-behind-older-locks.md), two causes of [needless closes](../bugs/early-close-for-an-intact-payee.md) and two [disclosures](../bugs/visits-name-the-ends-of-a-part.md).

## Decision

The parts share one secret, terms and condition, so L1 lets one filed proof pay them all. A salt of 4 bytes keeps their onions, payloads and ids apart. M5 is deleted.

| option | verdict |
| --- | --- |
| One condition, and a released part may be replaced under it | Chosen first, and [withdrawn](../bugs/release-after-the-last-submission.md): a released part stayed payable. |
| One condition, and any failed part aborts the set | Chosen (M1b). A retry waits for the refund of the other parts, which that entry measures. |
| A secret per part, and one signature for all | A surplus part is never payable. But only the payer can complete the other proofs, so a first part that settles late still loses the second. |
| A proof that lists its parts, as a bitmap in the secret | It excludes a released part by itself. It changes what every relay and the ledger verify, shows each settlement as a split, and still needs M1b against a dishonest payee. |

## Results

Each cell counts the partly paid ones among 1,000 random schedules of a two-part payment on the real engine and ledger, with 190 days of ledger syncs and rare contacts.
The schedules aim at this window, so they are no rates. The figures of 0.4 are from the study that proposed the change, with the same generator.

| who loses a disk | 0.4 | now |
| --- | --- | --- |
| nobody, the payer or a relay | 0 | 0 |
| the payee | 17 | 0 |
| payer and payee | 198 | 18 |

Without a disk loss, a channel closed before day 60 in 196 schedules of 0.4, and now in none.

Each new rule has a deliberate defect that a model finds:

| defect | model | counterexample |
| --- | --- | --- |
| `KeepAbortedSecret` (M1b) | `split-dishonest-first-hop` | The first hop keeps an abandoned part of 5, and the payer loses 17 for a payment of 10. |
| `ReplaceReleasedPart` (M1b) | `split-released-after-submission` | An honest relay with an old disk loses the amount of a released part. |
| `NoDeclaredRelease` (L7) | `split-released-by-relay` | An honest relay loses the amount of a released part. |
| `DropSetProof` (M3c) | `split-absence` | A wiped payee gets one of two parts of a saved payment. |

## What the proposal missed

**A released part stays payable.** A node signs a release, and its peer passes it upstream and loses its disk before the countersignature leaves. The channel then closes with the lock open.
The ledger took a release only after the payout, and the payout applied filed proofs first. With a secret per part, no proof of a released part existed. Now the replacement's proof paid it,
at the wiped node's expense, with all nodes honest. A submission now declares its releases as it did its adds, under the same rule of supersession.
The first model for this passed without the rule, since it closed the channel before anyone had filed the proof. A written sequence failed, and the model now starts after the filing.

**The receipt no longer shows which parts were settled.** The proposal let a wiped payee show `paid` on its own receipt. After two disk losses and a lying abort between them, that is wrong.
The receipts of the parts used to prevent it. Ed25519 lets the signer choose its nonce, so each part now has its own signature of the one message, which only the payee can attribute (M4a).
That costs no byte, and the returned parts work as before. The payer also uses it: equal signatures on two first hops mean that a relay has claimed a part early, so it keeps the proof (M3c).

**A clause that was not needed.** The proposal kept a part in the sum if its release came on a closing channel. A payer with an open lock drains or freezes that channel (L8),
and so submits the release in time. `split-replaced-part` passes without the clause, against a first hop that releases a part and then closes with the state that held it.
That reasoning missed an offerer with an old disk, on any hop. A tester [found the loss](../bugs/release-after-the-last-submission.md), and now every signed part stays in the sum. The declared releases remain, against a payer and a payee who collude.

## Cost, and what remains

- Each lock has 4 more bytes, and relays can link the parts.
- A wiped payee that meets neither its payer nor a proof is paid at the close, after 60 to 120 days instead of about 30.
- If payer and payee both lose their disks before the payer has filed, a part can still be refunded. Expected to fail: `saved_split_is_paid_whole_although_its_settled_part_is_dropped_from_every_hop`.
- The ledger keeps the first proof of a condition. If it pays the first hop of a part with another part's signature, and the payee then loses its record of that part, nobody holds the part's own signature.
  The payee has the money but does not show the sale, which 0.4 did. It needs a disk loss, and closes on two routes, or on one whose part is still open after 30 days. Keeping the settled lock on the last hop would help only routes with one relay.
  A relay now [files that signature](../bugs/displaced-signature.md).
- Parts that 0.4 left open have their own conditions and no M5. Their payee must meet the payer if it loses its disk.
