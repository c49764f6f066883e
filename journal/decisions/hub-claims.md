# The claims of a hub channel, their filings and their checks (H2, H3, H8, H9)

## Problem

A hub pays a payee from its own channel, and is repaid by funding locks whose relays may be away for weeks. So it needs a claim that relays and the ledger verify without it, and without the funder's further help.
The payee may also keep its proof until the claim expiry, when the hub has no sync left to build a claim. A study gave the rules on an abstract model; the types, the ledger's part and the checks were open.

## Vouchers and claims

| question | chosen | rejected, none of them built |
| --- | --- | --- |
| What marks a routable condition? | A tag in the last 4 bytes of its id. Every signature covers the id, and no stored or signed byte changes. | A field, which needs a second encoding of conditions, locks and ledger keys. |
| What does the funder sign? | One digest of the condition, the hub's balance, the locks and the ordinary state hash. So its channel signature is the voucher. | A second signature: 64 bytes and one verification more per update. Or the whole state in the claim, which shows the onions to the relays. |
| How is the claim encoded? | After two zeros, which start no valid claim of formats 2 to 4. | An enum tag, which changes the bytes in signed states. |
| What do relays see of a lock? | A 20-byte hash and the amount, and the condition only with its proof. | Every condition: 64 more bytes per lock, and it links the payment's hops. |

A claim takes 100 bytes with amounts below 128 cents, 22 more per unproven lock and 170 per proven one; a test asserts that. So the usual claim, after the funder's countersignature, is half as long as a direct one of about 210.

## Filings

**Rule (H9a).** Each end files its newest voucher, and the ledger completes it with the proofs that are filed by the claim expiry. *Invariant:* a proof that pays the hub's next hop at the ledger also pays its last hop.

- **One record per end.** The end signs its filing with its one-time key. A record per account or per voucher would be unbounded, since a pending lock waives the quota and a funder can sign any number of vouchers.
  One record per condition would let a funder replace the hub's voucher with a later one that lacks the lock.
- **The funder's filing is its close request.** The study had two messages. A funder that has signed no voucher still files the close request of V14a.
- **The ledger's claim is an ordinary one.** So payouts, holds and recoveries needed no new rule. The completion uses each proof's filing time, as L1 does.

**Wrong guess.** The first version filed only while the funder's own lock was open, as the study says. A test of direct vouchers showed the gap: of two relays, a dishonest first one can end the first hop while the last hop is open.
A hub that had lost its disk then had no voucher, although its funder and its channel peer were honest. The funder now keeps a voucher that its final claim has not paid in full (H9b).
`funder_files_its_voucher_although_a_dishonest_relay_has_ended_the_first_hop` has the sequence.

## The checker

A hub channel is judged by the rules on states, locks and the lock bound, like any channel. It has no final view, so the total of its last hop decides the locks that were open at the end, and must equal the sum of the settled ones.
The first hop may cost the funder no lock of a failed payment. A lost voucher excuses at most the locks of its hub channel.

Two waits are no violations, since an absent or dishonest node causes them: a reservation stays open for a stuck lock, and a funder's lock stays open after the hub has ended until the first hop ends too.

## The fault search

At the fault rates of the other seeds, 120 seeds saved only 144 hub payments. With the rates scaled by 0.05 to 1, and a contact at the start, 1,000 seeds saved 3,253.

| defect | seeds from | failing seeds |
| --- | --- | --- |
| `hub_end_with_open_lock` | 6,000,000,000 | 0 of 40 with closes at random times, and 2 of 30 with closes aimed at payments |
| `no_hub_filing` | 7,000,000,000 | 2 of 40 |
| `no_funder_filing` | 7,000,000,000 | 3 of 40 |
| `hub_claim_without_proofs` | 7,000,000,000 | 1 of 30, and 0 of 40 in the seeds without an absence |
| `ignore_filed_locks` (V14d) | 8,000,000,000 | 0 of 40 while all nodes synced repeatedly every 20 days, and 4 of 30 with one sync in 29 days |
| `no_conditional_claim` (V14f) | 8,000,000,000 | the same |
| `end_without_funder` (H8) | 7,000,000,000 | 0 of 70, so only `hub_filings.rs` covers that rule |

The simulator has no lying funder or hub. So V14g, H5b and H10a rest on the models alone.

### What it found

No seed lost money inside the guarantee. The failures of about 1,900 earlier seeds had these causes:

| symptom | cause | change |
| --- | --- | --- |
| The payer's fee was a cent below the checker's. | The relays' share was a difference of rounded totals, which included open locks that may be released. | Each lock's share is rounded up. |
| A forward had no incoming lock. | A boot reported it before the hub channel's shared name was loaded. | Each end reports its own id, and the checker links the two by the reservation. |
| A funder's lock, or a funding lock, was open after the drain. | The checker missed the dishonest node: a relay under the hub channel, or the next hop of a lock whose route a crash had dropped. | It looks at both. |
| An ended hub channel owed an exchange. | Two old disks returned it later, which hid its first end. | An end owes exchanges only while its funding lock is open. |
| A committed payment failed after months. | A crash had dropped the events of its accepted last lock, so the checker did not see it outlast the grace period. | A lock that was accepted and left to the ledger counts. |
| Payouts were short, or a close was unrecorded. | The simulator did not wait for a lock that stayed pending after two consents or a late recovery, and missed closes that began in the drain. | It does. |
| A town did not converge. | Both ends of a first hop had lost their disks, so no close flag could reach the hub. | None in the protocol: H8 or the claim expiry ends the last hop. The search now accepts that wait, only in seeds that may exceed the guarantee, and still demands full payouts. |

A direct reservation closes in that last case on the answer of a funder without a record. A hub cannot take that answer, since the funder may recover the channel and pay on.

**Not traced.** In two seeds an exchange on a ledger channel was late: 15 s at the start of a drain on a shared radio of 100 kbit/s, and 58 s on a link with 20% loss and frames of 100 bytes.
The first resembles the known issue of a crowded radio. The second seed passed after later changes to the transport, which also move every fault, so that proves no fix.

### Last run

`meshpay sim --fuzz --seed S --seed-count N`, in a release build:

| first seed | seeds | faults | saved hub payments | failed seeds |
| --- | --- | --- | --- | --- |
| 6,000,002,000 | 600 | 107,796 | 1,570 | 0 |
| 7,000,001,000 and 7,000,002,000 | 130 and 170 | 22,765 | 1,320 | 0 |
| 8,000,000,000 | 150 | 18,081 | 1 | 0 |
| 1,000 | 300 | 77,308 | 1 | 0 |

The wallets' own policy almost never pays by a hub in these small towns, so the search covers hub channels that a client opens.
