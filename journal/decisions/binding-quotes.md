# A payment follows its quote

## Problem

A quote and its payment were two searches. The payment could find other routes, or win with a hedge on a longer one, and a quote whose
probes were lost took unknown fees for zero. `pay --all` also planned parts that a kiosk refuses, since it gives the locks from one
incoming channel three quarters of an outgoing one.

## Options

1. Show the fee as an estimate. The confirmed figure would still be untrue.
2. Cap the payment at the quoted fee. The greedy division can then miss the quoted flow, and `pay --all` fails.
3. **Cap it, and start it on the quoted parts.** The router keeps them for two minutes. Its price is that a quoted payment fails with
   `fee_too_high` where it would have hedged on a dearer route; an explicit maximum fee overrides the cap.

For the share, a relay could exempt the parts of one payment, but it must not be able to link them. So the division keeps
every such group within the share in any order of arrival, and `pay --all` sends less: 89.94 of 120.00 in the test, where 119.90 timed out.

On five processes with 20% loss and 30 ms per link, 168 of 168 payments cost no more than quoted. That set-up did not reproduce the excess on
cdf1f41; a fee raised between quote and payment does, and is the test.
