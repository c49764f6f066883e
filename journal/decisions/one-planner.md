# One planner for payments, quotes and the balance

## The problem

Testers found six ways in which a quote, a balance and a payment disagreed: after a vendor's restart, on links with 2.4 s of delay, at a vendor with more than 20 quotes a second, and for 30 s
after one unanswered echo request. A design review traced them to facts with several owners:

- Payments, quotes and the balance each chose a source of money in their own code. A quote's logic was split between the node and polling loops in the runtime.
- Four callers sent echo requests, each with its own state. A payment read the balance's negative results, but did not share its own answers.
- A payment's stage followed from which of six maps held its id.
- Two macros gave every component mutable access to nearly all others, and the transport imported every feature's messages.

## What was built

**Layers first, with no change of behavior.** The transport carries a kind and bytes; other nodes are seen through a read-only view; reservations return actions. The history of two prepared
towns (46,000 and 80,000 events) and of 24 fault-search seeds was identical before and after, byte for byte. The same check passed for the later table of timers.

Urgency had passed from a flag, through a callback with a `RefCell`, back to the transport. An effect for each offered lock would have waited for its commit, which is too late to promote
the exchange. So the engine lists its offers until the next commit, and the node takes them with an argument.

**A quote is a payment that closes and locks nothing.** The alternative was a shared `plan_payment` under two state machines. That would have left the retry rules, the check for silent peers and
the check for a stalled search in two copies, and most earlier disagreements lay there. Now the two differ where a payment closes a reservation and a quote has the router assume its money, and in whom they compete with: the earlier waiting payments, or the batch.

**A negative result informs, but does not decide.** The balance leaves out a peer that has not answered. A payment or a quote tests it again, and any live message clears the result. Clearing alone would have fixed the
reported case, but not a path whose relay returns without a word to the payer.

**A quote waits as long as its payment.** A fixed 4 s became the payment's 14 s, or the client's timeout. The cost: a quote to a silent payee fails after up to 14 s instead of about 5, unless the mesh reports it unreachable.

**The limit on echo replies is per sender.** Raising the shared limit would only have moved the failure. Unknown senders still share the transport's limit, with their payments.

## What failed

- Payments first accepted answers of up to 2 s before their start, to save a round trip after a quote. Two process tests failed; in one a relay stopped within those 2 s, and the payment closed a reservation whose money could not return. A close needs an answer from after the payment's start.
- The runtime refreshed its link warnings only for `GetInfo`, which the balance no longer sent. A process test caught that.
- The review expected 900 fewer lines. The node and those loops grew from 11,500 to 13,000, with interfaces, action types and typed rejections.

## On-time shares

Prepared towns from `scenario generate --seed 11 --past-purchases`, in percent of all offered payments, before and after the planner. Payments' echo requests are now repeated, and channel queries follow new links instead of a timer.

| town | simulation seeds | counter, before | after | remote, before | after |
| --- | --- | --- | --- | --- | --- |
| `port-halder`, 420 nodes, 30 min | 8 | 91.1 (90.6 to 91.9) | 91.2 (90.4 to 92.3) | 86.3 | 86.0 |
| `patchy`, 315 nodes, 14 h | 1 | 74.2 | 74.5 | 77.6 | 76.9 |
| `scattered-days`, 315 nodes, 14 h | 3 | 57.1 (56.8 to 57.5) | 57.3 (57.2 to 57.4) | 63.6 | 62.5 |
| `bluetooth --crowded`, 420 nodes, 20 min | 3 | 50.9 (49.5 to 51.8) | 52.3 (48.6 to 55.6) | 85.5 | 84.5 |

The counter differences lie within the spread of the seeds. Remote payments are 0.3 to 1.1 points lower in every town; that is up to five payments a run on average, and was not traced.

## Do they agree now?

A quote and then its payment ran in 2,000 random networks of six nodes, with prepared reservations, amounts near each limit, and a node that stops, restarts or drops packets.

- The first 300 showed a payment that failed for its fee beside a channel without a route, although its quote counted reserved money. Such a failure now gets the second search.
- After that, 1,994 of 2,000 agreed. In one, a relay had restarted 3 s earlier; that was not traced. In five, a relay acknowledged packets and dropped them, and the quote timed out. The mesh sends a payment's urgent messages around a silent relay, but not an echo request, which has a lower priority.

A relay waited 3 s longer for the proof of a packet that nobody waits for, once in each direction. The echo of an invoice's quote and its reply are now marked urgent, as its payment is
(`quote_passes_a_relay_that_drops_packets_where_its_payment_does`).

## For hubs

A further source is a variant of `FundingPlan` and a stage. `WalletView::compute_returned_funds` already gives the router reservations as capacity by hop, for quotes. Once payments search with it too, and the
router names the closes that its routes need, `ChannelFilter::FirstHops`, `search_checks.rs` and the second search can go.
