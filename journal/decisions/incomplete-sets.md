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

Without a receipt the wait cannot be removed. Let D be the payee's disk with parts A and B accepted, and let the payer have committed. All nodes are honest.

1. The secrets arrive. The payee settles both, and only A's settlement is delivered.
2. The vendor cancels the invoice, or the grace period ends. The payee releases both, and only A's release is delivered.

In both, A's last relay then leaves and the payee boots from D. The payer, the payee and all of B's route are in the same state, which is also that after a plain reboot.
Releasing B in the first, or settling it in the second, pays a part of the amount against a receipt for all of it. So B has to wait.
`connected_part_waits_since_a_lost_copy_may_have_settled_or_released_the_other` in `lab/conformance` runs both and compares the states.

The proof needs only that a payee can release an accepted part without its payer. The ways around that each break another promise:

| option | what breaks |
| --- | --- |
| Only the payer's abort releases a part | A payer that vanishes freezes every route, also without a reboot (P11). A lying one aborts A at the lost copy, which is the second execution again. |
| `cancel` releases no part, and the payer states that the grace period has not ended | The payee has no clock across boots, so a lying payer gets the whole receipt for B from any restored payee. |
| Each last hop records the decision before any part is resolved | A payee that has not rebooted then waits for the absent relay too. |

The checker excused every part of a set with an absent node. It now does so only if the payee lost power while a part was open, and neither end has a receipt.

The wait also ends when the channel freezes, but the payee took the waiting secrets only at a fence, and otherwise relied on the payer to repeat them.
In seed 9390004 (on 11819c4) a relay left for good, the payee never took the secrets, and the committed payment was refunded at the claim expiry. It now
keeps them until the ledger has its full consent, takes them then, and that payment is saved.
