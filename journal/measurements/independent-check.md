# The independent check

## The problem

The checker and the model checks were written with the code. The checker also reads the nodes' own
reports, and its author had relaxed it several times after the fault search failed. So a model that
wrote none of the node, ledger or checker code did three things: a black-box audit of real processes, a
review of the protocol and the ledger, and a review of those changes to the tests. No person has
reviewed the project.

## Design of the audit

[promises.md](../../docs/promises.md#how-they-are-tested) lists its faults and checks.

| Choice | Alternative | Reason |
| --- | --- | --- |
| Compute every ledger account from the clients' saved payments | Compare the two ends of each channel | Two ends can agree on a wrong state. With all ten disks wiped at once they do, and only the payouts show it. That run is a test. |
| A call is late if its node answered four later requests first | A tolerance of 250 ms | A fixed tolerance had to be off in CI, and needed an exception for paused nodes. |
| Nodes with different fees | One fee for the town, as in scenarios | It showed finding 8. |
| Disk losses only at nodes that share no channel or payment | Any node, with excuses afterwards | The verdict needs no exceptions. |

## Findings

| # | Found by | Finding | Result |
| --- | --- | --- | --- |
| 1 | reading | A channel took no new lock once 32 were overdue, and one payer could hold 48. So 32 cents closed a kiosk's channel for 60 days. The dishonest-peer tests bypass that policy. | The rule is gone. |
| 2 | reading, two tests | **Money loss.** A ledger visit had no bound and no order. Proofs were filed again at every visit, so 256 free channels with 64 one-cent payments each filled the ledger's 16,384 actions. 562 padded disputes exceeded its 16 MiB. Either way a real dispute went unanswered. The tests measured the cost per channel; the whole theft was not run. | A visit holds 192 KiB, largest stake first, and repeats until nothing is left. |
| 3 | reading, two tests | Relays forwarded routes with loops. One lock froze several channels of one kiosk, and 64 one-cent locks took every slot of a channel. | A relay refuses a loop. Jamming over distinct routes is a stated limit. |
| 4 | reading, a test | A payer that vanishes before its decision makes L4 close every channel on the route. | A stated limit. A payee cannot simply release the lock: an earlier boot may have filed its proof. |
| 5 | reading | Any key could make a node store 100 permanent records a second, by closing payments that never existed. | 20 a second. The records are still permanent. |
| 6 | reading | The error for an expired request said "nothing was paid", also for a copy of a request that had paid. | It tells the client to query the id. |
| 7 | reading | A crash between the writes of the channel list and the store lost a payout's history row. | The store keeps what it has recorded. |
| 8 | audit | A payer offers each relay the payer's own fee until a relay demands more. In 422 of 1,209 payments it paid more than the relays ask, always within its maximum. | Documented. |
| 9 | a burst scenario | **A wedged channel**, 13 minutes after the lock slots went from 64 to 256. After one reboot, two channels with up to 512 locks did not resume for 853 s over a link with 4 s contacts. None of 41 later payments was saved, against 39 before. | A node fills 64 slots over the radio. `tests/burst.rs`. |
| 10 | audit | A relay's fee was missing from its history when the ledger paid the lock (2 of 2 long runs with a forced close). | Recorded with the payout. |
| 11 | 210 random burst scenarios | On a 20 to 125 kbit/s link, or with 64-byte frames and 150 ms of latency, an exchange under a burst overran the checker's time for it (6 of 60). On the default link none did (0 of 150). | After changes to the mesh, 2 of those 6 remain, both at 20 kbit/s. A stated limit. |
| 12 | audit, after the fixes | The first fix for 5 allowed 2 records a second, which was the code review's guess. Clients that repeat requests to restarting nodes need more: in 2 of 2 long runs, payments stayed `recovering` for over 180 s on live links. | 20 a second after a burst of 1,024; both seeds pass. |

The fault search has at most 70 payments per town, so it could not find 9 or 11. Scenarios have one fee
policy and close channels only after the drain, so they could not show 8 or 10.

Each of the 43 regression cases has a test that reaches it. The weakest are `bare_secret_settles_no_lock` and `paid_survives_a_wipe_and_a_dishonest_abort`: `relay_cannot_settle_before_the_payee` and the
model `abort-after-wipe` cover what they leave out.

## Review of earlier changes to the tests

| Change | Verdict |
| --- | --- |
| A signed lock may go unreported if both ends lost power at any later time | **Too wide.** In the fault search nearly every node loses power later, so the rule could hardly fail. Now each end must have lost its disk or loaded a version that it had not logged. |
| Whatever a fault outside the guarantee touched is excused | **Too wide.** The lost disks of payer and payee excused a relay's loss, a forged receipt and a late answer. Those of two channel ends excused states from before the fault. None of these is excused now. |
| A paused payer had 5 s more to answer | **Too wide.** It must now answer when the pause ends. |
| Time spent waiting for a paused node counts against the timeout | Sound: the real node does the same with `sent_at_ms`. Nothing checked that it then does not pay, so the checker and the audit now do. |
| A relay may hold an unsigned lock 2 s past the deadline, or until an exchange if a clock is wrong | Sound. The promised bound always allows that exchange. |
| A relay may wait with a lock that arrived in a resume, or that it signed onward | Sound (S4, P8). |
| A node need not resume at a version that its peer has since lost | Sound. Its own disk is still checked, and the loss of both is outside the guarantee. |
| The exchange grew from 13.2 to 13.6 s, and from 25 to 92 s at 20% loss | The first limit was too short: it failed 4 further seeds at 20% loss. The second assumed probes 4 s apart, and they are now 1 s apart, so it is 51 s shorter again. |
| A node that restarts during its machine's partition counts as partitioned | Sound. The emulator gave it no links. |

The narrower rules first failed 4 of 4,938 seeds. All four came from truncating a pause's duration by
1 µs, which the 5 s had hidden. One was too narrow: a recovered lock also waits for its route's next channel
if both copies of that are lost (seed 304055). That excuse is back, with a test.

The shorter exchange then found a real bug that the longer one had hidden. In seed 41996 a resume on a
direct link took 42 s: the node had taken acknowledgements that queued during its own pause as round-trip
samples. The link no longer does.

## A false alarm of the audit

One long run reported a receipt whose deadline was 60 s after the client's. The request began 43 µs after
the audit had sent the signal that ends a 60 s clock step, and the node had not handled it yet. A clock
fault now lasts until the node shows the true time. The check itself is unchanged.

## The check of 7a291a8f

A model that wrote none of the product repeated the check on the release build of 7a291a8f, after the product's last change. It found no lost money and no wrong answer.

### Method

Three tools recorded what clients sent to real processes and got back. Each seed ran once on this build, on a machine that other builds and tests kept overloaded.

- **The load audit** has hubs and fees. It has one ledger process, which every node reaches by itself, and no refills. So it fails no replica, and exercises no gateway on purpose.
- **The outside checker** was written for release 0.4, and is not in this repository. It adds refunds, batches, quotes, forced closes and 190 days at the ledger. It models neither hubs nor refills, so both were off.
- **An outage driver** was written for what those two lack, and is not in this repository either. It runs three replicas, four kiosks, three vendors, eight phones and two newcomers, with three private channels and no fees.
  Only two kiosks reach the ledger, in windows of 4 to 15 s. Between the windows, their uplink is off, drops the answers, or delivers the requests up to 20 s late.
  Every other node opens, refills and closes its channels through them, also at the end. The operator funds and withdraws meanwhile.
  Four nodes also lose their disks, in five ways. No two of those share a channel or pay each other, so the verdict needs no exception for a case outside the guarantee.

| tool | seeds | payments | saved | faults | violations |
| --- | --- | --- | --- | --- | --- |
| load audit, 2 rounds | 4401 to 4403 | 24,775 | 8,274 | 604 | 0 |
| outside checker, 60 s of load | 1 to 3 | 7,757 | 2,153 | 481 | 1, of the tool (finding 1) |
| outage driver, 200 s of load | 11 to 14 | 28,050 | 19,158 | 731 | 0 |
| all | | 60,582 | 29,585 | 1,816 | |

Of the driver's faults, 331 hit phones, 96 the gateways, 88 their uplinks, 67 the two other kiosks, and 149 the replicas. Those 149 were 52 kills, 28 kills of all three, 18 pauses, 30 old disks and 21 empty ones. Every kiosk served as a possible hub.
Hubs carried 2,342 of its saved payments, and vouchers 2,417. It also saw 469 refills, of which kiosks made 85 by themselves, and sent 142 batches with 852 rows, and 1,354 commands of the operator.

On each record, the checker detected all of its 49 deliberate mutations, and the driver all of its 13. The 148 outside scripts that each reproduce an earlier bug all held.

### The promises

| promise | source | audit | checker | driver |
| --- | --- | --- | --- | --- |
| `saved` and `failed` are final, and a saved payment has its payee's receipt. | promise 1 | yes | yes | yes |
| Every hop settles or refunds, and no relay loses: each account ends right to the cent. | promises 1 and 2 | yes | yes | without fees |
| An id pays once, and so does an invoice. | promise 2 | yes | yes | yes |
| An invoice that was shown as expired or cancelled is never paid. | promise 2 | yes | yes | no |
| Every lock resolves after healing. | promise 2 | yes | also its time bound | yes |
| Two ends differ by one state at most, and agree after an exchange. | promise 3 | yes | yes | yes |
| A channel's total changes only by a refill. | promise 3 | no refills | no refills | yes |
| A pay call is decided by its deadline. | promise 4 | yes | within 1 s | within 1 s |
| A restarted node signs no old state, also with an old or empty disk. | promise 5 | yes | yes | yes |
| Reservations and hub channels keep those five. | promises | yes | reservations | yes |
| A batch pays a recipient once. | wallet guide, API | no | `pay-all` | API |
| A sale is refunded once. Takings, quotes and the owned total are right. | wallet guide | no | yes | no |
| The history lists each payment once. | wallet guide | yes | yes | yes |
| The event stream skips and repeats nothing. | API | yes | yes | no |
| A refill's cent is in the account or the channel, and a repeat adds nothing. | refills | no | no | yes |
| Channels open, refill and close through a gateway that fails, drops or delays. | uplink guide | no | no | yes |
| A replica's failure loses no confirmed command, and an id takes effect once. | ledger runbook | no | no | yes |

No run had a dishonest node, a partition between replicas, the loss of every replica's disk, or a real radio. The checker and the driver verify every receipt's terms, but only a sample of 300 or 500 signatures in each record.
In the audit, 18 answers came after their deadline, by at most 120 ms, which its rule for late calls allows.

### Findings

Findings 2 to 7 are from the builds just before 7a291a8f.

| # | Finding | Cause | Result |
| --- | --- | --- | --- |
| 1 | In the checker's seed 2, the ends of a closed channel showed different payouts at one checkpoint. | The tool. The ledger had just paid two funding locks, and one end showed that 0.9 s after the other. The checkpoint does not wait for closed channels. Both later checkpoints agree, and every account is right. | The seed was not repeated. |
| 2 | The checker saw a reservation as `opening` at a checkpoint. | The tool. The wallet opened it by itself after the test for idleness, and its payee showed it as open 0.6 s later. | The checkpoint is read again, within the same timeout. |
| 3 | An earlier run of the checker had crashed on a voucher whose reservation no log named. | Probably a kill: `history_log` can omit the last commit, as documented. That record is lost, and the case did not recur. | The checker now reads such a route from the funding locks. That gave the logged route for 28 of 28 reservations. |
| 4 | After healing, the ends of three channels differed by a refill, and two wallets could not sync. | Wallets were restored from their phrase without the ledger's key, so refills were withheld (D3b). No money was lost. | Documented behavior. The driver now requires every payment and lock to end first, then sets `ledger_key`, and requires exact agreement. |
| 5 | With `gateway = false`, a peer without a connection cannot finish a close through that device. Release 0.4 had no such setting. | Gateways have replaced the forwarding of closes. | Added to the uplink guide. |
| 6 | Three requests paid one batch at once, with different amounts. One answered 8 rows as `running` before their deadline. | Its requests conflicted with the others' payments, so it did not wait for them. Each recipient was paid once. | Added to the API reference. |
| 7 | `split_refund_of_a_lost_purchase_is_no_sale` once showed takings of one cent. | The test. The balances in its log show that a hedged attempt paid one cent of its set-up over three hops. The direct channel's last state then held a real sale, which the wiped wallet recovered. | Those payments now have `--max-fee=0`. The assertion is unchanged. |

The batch API had its own runs, with 200 recipients behind four kiosks. They had six runs of one batch at once over the API and `pay-all`, four names at once for one list, and a batch that its successor overtook.
The payer was killed or stopped in mid-batch, or booted from a disk image; kiosks and recipients were killed; and 23 requests had bad or extreme input. With 40 recipients, the payer also came back from a backup and with an empty disk.
The recipients' histories showed no second payment.

### Changes to the outside tools

They spoke the formats and commands of release 0.4. No assertion was removed, but a second model's review found five that became weaker: a null `owned_cents` is skipped between checkpoints; split attempts match on 4 bytes of their hash, not 8;
hubs and refills are off; the script about rows of totals gets the right `--total`, so it no longer isolates the detection of those rows; and one script lost a precondition on its amount.

| tool | change |
| --- | --- |
| both | `owned_cents` can now be null. The scripts then read `channel_funds_cents`, as the wallet shows it, and one waits for a total instead of `is_owned_estimated`. The checker skips such a sample, and fails on one at a checkpoint. |
| scripts | `ledger setup` gets `--total`: the roster's sum, or the budget in the script about rows of totals. |
| scripts | Two that cut a node off the ledger test its `ledger_route`, since its syncs now succeed through a gateway. |
| scripts | Two about quotes accept the amount that `prepare` reserves today, and one shifts its payment by the difference. One gives its payee room, since a wallet no longer closes a reservation for a full payee. |
| scripts | One delays a second link, since the mesh now routes around a slow one. One finds its invoice in the store's new encoding. A finding is printed on one line. |
| checker | It reads receipts of version 5 and salted parts, signs the ledger's new command, and turns hubs and automatic refills off. Findings 2 and 3 name two more changes. |
