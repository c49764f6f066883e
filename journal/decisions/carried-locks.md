# Lock only on a live path, or store and carry locks

## Problem

No clock refunds a lock. One that is signed toward an absent peer holds its funds, and the channel's one
pending state, until that peer answers. Signing only on a live path avoids that, but then no lock
crosses a partition unless the payer walks across itself.

## Options

Both were built; up to e099bb6, `--set admission.carry_locks=false` selects the live-only rule. Seed 1, one run each, at
`12227f9`. Shares are of the ceiling.

| scenario | figure | live path only | store and carry |
| --- | --- | --- | --- |
| `islands`, 2,100 nodes, 1 hour | committed by the deadline | 5.6% | 29.0% |
| | saved by the deadline | 5.4% | 19.3% |
| | most channel capacity locked | 0.62% | 8.56% |
| `port-halder`, 1,260 nodes | counter payments saved by the deadline | 97.6% | 97.4% |
| | remote payments saved by the deadline | 100.1% | 101.0% |
| | most channel capacity locked | 0.48% | 1.53% |

## Decision

Locks are carried, but only where that can help: the payment has more than 60 s left, the lock can still
reach the payee, and in a connected town the hop is the first or the last. That commits five times as
many payments in a partition, for fourteen times the locked funds. In the connected town the two rules
differ by less than a point.

## What failed

- A channel with 32 overdue locks used to refuse all new ones. One payer could reach that count with
  one-cent locks and close a vendor's channel to everybody. The rule is gone; each incoming channel gets
  a share of the slots instead.
- The same share of the funds applied at phones. A phone that joins two kiosks has one incoming channel,
  so a quarter of its balance stayed unused. That refused about 5% of the counter payments at a phone, on
  their first attempt. Only kiosks apply it now.
