# The last hop countersigns before the receipt (P10)

## Problem

A payee could show "paid" and send the receipt as soon as it has the secret. At that moment only its own disk
knows of the settlement. If that disk is lost, and a dishonest payer then sends an abort, the payee releases the
lock after it has handed over the goods (`paid_survives_a_wipe_and_a_dishonest_abort`).

Rule P10 makes the payee wait until the last hop has countersigned, so that a second disk holds the settlement.
That costs one round trip on the last channel.

## Measurements

The deliberate defect `confirm_before_countersignature` turns the rule off. Commit `c17605f`, seed 101, one run
each with `--skip-drain`.

| scenario | figure | P10 on | P10 off |
| --- | --- | --- | --- |
| `port-halder`, first 20 minutes | counter payments on time | 92.01% | 92.03% |
| | their median time to the receipt | 0.71 s | 0.58 s |
| | remote payments on time | 85.07% | 85.12% |
| `islands`, 1,260 nodes, one hour | committed by the deadline, of the ceiling | 26.9% | 29.3% |
| | saved by the deadline, of the ceiling | 18.8% | 23.8% |

In the connected town the rule costs 0.13 s and one counter payment of 4,628. Where walkers carry the round trip,
it delays a fifth of the receipts past the deadline.

## Cheaper rules, by reasoning only

| rule | why it fails that test |
| --- | --- |
| The payer is the second copy, by holding the receipt. | The payer is the dishonest party. |
| Any radio neighbor stores the proof. | A payee with an empty disk does not know which neighbor to ask, and cannot wait for all of them before it honours an abort. |
| A payee never releases a recovered lock. | It passes the test's first step, but has lost the secret, so the ledger refunds the lock at its claim expiry. Every aborted attempt across a reboot would also stay locked for 90 days. |
| The receipt goes out at once, and only "paid" waits. | A receipt would then exist for a payment that can still be refunded, which breaks promise 1. A counter payment needs both, so it would gain nothing. |

P10 stays on.
