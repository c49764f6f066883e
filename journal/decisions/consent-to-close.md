# A close pays when both ends consent (L8)

**Problem.** An end stopped using a channel as soon as it asked for a forced close or saw one, and the ledger always
waited 30 days. On real processes, with everyone online, a payment to a payee that had just forced a close left its
locks on the *other* channels for those 30 days. Two ends that reached the ledger but not each other never got a
cooperative close paid.

Two things are wanted, and they conflict. An end can rely on a release that it gets off the ledger only while the ledger
will still wait for its evidence. An early payout needs the end to give that wait up.

| option | verdict |
| --- | --- |
| Pay when both have submitted | No. A node answers a dispute by itself, so a wiped one would finalize an old state that its real disk could have beaten. And locks still wait while the ledger is down. |
| Consent only after seeing the peer's submission | Safe, but an idle close needs a third visit, and a phone may not come back for days. |
| Always consent, and let the offerer contest a proof with a later release | Covers every case, but every proof at the ledger then waits for the offerer, and a later state cannot tell a released lock from one that was settled and dropped. Not built. |
| Four levels of consent, chosen after each visit | Chosen; `docs/internals/protocol.md` has the table. |

A close now takes two visits, 0.25 s apart. The first shows that the ledger is reachable; freezing before that would stop
a channel in the middle of an outage.

## What each part is for

Each part was removed in turn, in a temporary build.

| without | found by | result |
| --- | --- | --- |
| draining: freeze at the first visit | `idle-close`, after 553 states | The upstream lock waits although every node is in reach. |
| refunds after an idle consent | `idle-close`, after 1,614 states | A lock that was under way at the close waits for its offerer to reach the ledger. |
| the limit of an idle consent to outcomes with no pending lock | `forgotten-consent`, after 15,855 states | A relay declares an undelivered lock, consents, is restored from a backup, fences the lock with its peer and refunds upstream. The ledger then pays that lock. All are honest, and the relay loses the amount. |
| a full consent when a secret arrives after an idle one | `mixed-honest`, walk 5249 | A payee closes on an old copy, and gets a committed lock back in the resume. It can neither settle nor release it, so the path waits for the offerer to reach the ledger. |
| the payee's refusal to sign a receipt after an idle consent | a regression test | The payer gets a receipt for a lock on a channel that is already paid out. |

The last test passed at first even without the rule, because P12 withheld the receipt too. Its dishonest peer now
countersigns the fence.

The window is 31 days when it starts with a lock open. The closer's next visit may be 30 days after *any* visit, and it
polls, so with 30 days it could not rely on its peer after its second visit. A longer drain would make every such close
wait longer for an absent peer.

## Wrong guesses

- "A lock is open" first included the newest state that the peer signed. A payer's evidence is the state *before* the peer's
  settlement, so an idle payer counted as draining, and a close between ends that never ran together was not paid. Only
  the test on real processes showed it.
- Two ends that were in contact froze each other at the ledger while a payment between them was about to end. They now wait
  5 s.

## Checks and cost

Every state of a model with an honest closing channel must also resolve all locks without a window, twice: with the ledger and no
exchange on that channel, and with every exchange and no ledger. `both-close` passes with one reboot, lost answer or disk
loss in 14.2 million states, and `idle-close` in 2.4 million; the tests run them without a fault.

## What remains

- With an open lock, the first end must visit once more before the payout.
- A frozen channel resolves locks only while [one of its ends](../bugs/close-by-proxy.md) reaches the ledger.
- A node that forgets its consent, with its disk and its channel list, can use the channel again while the peer can close it at once.

## A restored wallet

A forced close is refused on *any* channel that has not resumed, not only after `restore`, because a node cannot tell an
old copy of its home from the current one. A cooperative close starts no window, so it needs no such guard.

A wallet that is restored from its phrase does not know its ledger's key. It takes a channel from a neighbor on its own
signature of the opening. A former counterparty could so present a proposal that was never funded, which is a lie to a node
that lost its disk; the first visit voids it. Asking at every contact was rejected: in an outage no node has a confirmed
list, and a phone has hundreds of contacts an hour. `key-restore` checks the rule.
