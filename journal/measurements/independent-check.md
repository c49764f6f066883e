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
