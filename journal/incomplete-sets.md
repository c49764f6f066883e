# Parts that wait for other parts (M1, M2, P5)

## A set that cannot complete

In a run of 6,300 processes, six split payments kept 39 locks through the drain. Reading the code gave a cause that fits: a payment that finds
no route for its last part stays pending, and its accepted parts stay locked until the deadline, which may be an hour away.

| option | verdict |
| --- | --- |
| Fail the payment at the first failed part | No. Most parts are placed again within a second. |
| The payee releases early | No. It cannot tell a set that is short from one whose last part is being carried. |
| The payer aborts parts that have fallen short for 45 s, and may start another set | Chosen. It knows what is offered. |

With the timeout and without it, one run each: another generator's `scattered` town had 4.4% and 4.3% of counter payments on time, and 43.5% and
42.0% of remote ones; its `patchy` town had the same shares in both. The run of 6,300 processes was not repeated.

A payer also gives up when its last channel starts to close, and its aborts now carry the payee's location. The models are `incomplete-set`
and `last-channel-closes`.

## A rebooted payee waits for every part's channel

It also waited when the payer returned the receipt of one part, although the set was then decided. Each part now needs only its own fence.

Without a receipt the wait cannot be removed. Take parts A and B, a payee that boots, and A's last hop absent. A lost copy of the payee may have settled A and
crashed before B's settlement left, or released A on its timeout and crashed before B's release left. The payer, the payee and all of B's
route are in the same state in both cases. Releasing B in the first, or settling it in the second, pays a part of the amount against a receipt
for all of it. More rounds only move the point at which one hop has learned of the decision and the others have not; this is the blocking
of atomic commit under a partition.

Parts that never time out would leave only the payer's aborts, which an honest payer can rule out. But a payer that vanishes would then freeze every
route, and a lying one could get a receipt for a part of the amount from any restored payee.

The checker excused every part of a set with an absent node. It now does so only if the payee lost power while a part was open, and neither end has a receipt.

The wait also ends when the channel freezes, but the payee took the waiting secrets only at a fence, and otherwise relied on the payer to repeat them.
In seed 9390004 (on 11819c4) a relay left for good, the payee never took the secrets, and the committed payment was refunded at the claim expiry. It now
keeps them until the ledger has its full consent, takes them then, and that payment is saved.
