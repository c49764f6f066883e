# Model checks that run the real code

**Problem.** The rules had been explored only in small hand-written models, without the ledger,
amounts, invoices, parallel attempts or lies in a resume. A model that restates the rules also cannot
find a bug in the code. The engine and the ledger are `Clone + Hash`, so stateright can search them
directly, but one real transition signs and verifies, and a state is several kilobytes.

## Making it affordable

| choice | alternative | reason |
| --- | --- | --- |
| Intern each node's state and memoize (node, time, input) | a fake signature scheme | Global states are mostly recombinations of few local states, so each signature is computed once and the cryptography stays real. The honest models reach 50,000 to 130,000 states a second on one thread. |
| Links deliver in order; a drop, duplicate, overtake or retransmission is a counted fault | a network that holds every message ever sent | That set records the history, so equivalent states would never merge. Delay across links stays unbounded and free. |
| Check liveness by healing: from every state, lose all messages, end the faults and run to the end | stateright's `eventually` | `eventually` is unsound where paths join. Healing also gives a settled state in which balances can be checked exactly. Its verdict is memoized without the network. |
| A dishonest node is the real engine plus forged, validly signed lists and ledger actions | a scripted attacker | It can behave honestly up to any point, and then deviate. |

One more fault multiplies the states by 25 to 300, so the tests stop at one or two faults. Seeded
random executions of the same steps cover what is beyond a search: five nodes, seven payments, closes,
four months and eight faults at once.

## What was found

Reading the engine against the rules came first. Each hole has a test, and that test or a model was
seen to fail before the fix, except for the address collision and the free proposals.

| found by | hole | fix |
| --- | --- | --- |
| review | An honest close cost a wiped relay a lock that it had forwarded. | L7 ([entry](declared-locks.md)) |
| review | A wiped relay held a proof, but filed it only once it saw the incoming lock, which a late dispute shows after claim expiry. | L3 covers every proof that C4 keeps. |
| review | A lock in a resume skips the deadline check, so a payer could get a receipt for a claim that had expired. | The payee does not settle within the margin (L5). |
| review | A release that had been merged with the peer's list was not repeated at the ledger, and the lock stayed until claim expiry. | Both unconfirmed lists count. |
| review | One sender could take all 64 slots of a kiosk's channel: 48 settled locks that it never countersigned plus 16 more, or 48 and 16 over two routes. | The share counts settled locks, and is 3/4 of what other senders leave. |
| review | A relay whose channel list named only the pair's closed channel waited for the ledger. | The peer returns the next opening (S9). |
| review | Channels are indexed by 6-byte address. A search over 38 million keys found a colliding pair in 16 CPU minutes. With both as peers, a rebooted relay could fence one channel and refund a lock that it had forwarded on the other. | The ledger keeps addresses unique. |
| review | Free proposals were accepted until the limit of 4,096 channels was used up. | They stop at half of it. |
| `cooperative-close` | A wiped payee had the money but never showed "paid", when the peer's list in the resume dropped the settled lock. | It reads settled locks from its evidence too. |
| `claim-expiry` | The fix for the expired claim *released* the lock. A payee that had filed the proof and was then wiped refunded the last hop while the ledger paid the first: the relay kept the amount. The shortest trace has 17 steps and spans 87 days. | The payee ignores the secret and the ledger decides. |

## Wrong guesses

- The `NoFence` defect was not found at first. With in-order links the undelivered add always
  arrived before the resume. A boot now also comes in a variant that loses the node's unsent output.
- `old-channel-list` reported diverged ends for a channel with no lock on it. That was the oracle's
  error: a node learns of an idle channel that its list lacks only from the ledger.
- The oracle demanded that every `committed` payment be paid. Random execution 2369 refunded one on
  every hop, after a wipe and a late dispute had kept the secret from its lock for 87 days. That
  follows from the fix above, and the description of `committed` now names the 60-day limit.
- Since every resume carries a fence, two different states of *equal* version (the second half of C3)
  no longer arise in `end_that_signed_two_lists_adopts_the_other_copy`. A second test reaches that code with the fence turned off.
