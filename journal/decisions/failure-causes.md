# One cause per failure, and advertised fees

## Problem

Users were given the wrong remedy: "check how much you can send" when the vendor's channels were full, and
"move closer" when the wallet had no channel. A cause passed through four enums (the release on the wire, two in the
router, the stored reason), and each step dropped the hop or the amounts. Fees were priced outside the router, so it
chose routes that the payer could not afford, and offered every relay the payer's own `[fees]`.

Of 40 concurrent payments after a start, about 4% failed with `no_route`. The first release taught the payer the relay's
policy; for the later ones the policy was "not news", which was taken for a refusal.

## Options

| option | result |
| --- | --- |
| a struct of a cause and an optional hop | the cleanest type, but every stored failure needs converting |
| **new variants with data at the end of the stored enum** | old records decode unchanged, and `as_str` keeps the old reason strings |
| offer nothing, and learn each fee from a release | never overpays, but costs a failed attempt per relay, which is minutes on a carried route |
| **advertise fees in tables and hints, and offer nothing only where they are unknown** | one byte per node on the wire; a raised fee costs one retry |

These were reasoned, not measured. The router now takes the release cause and returns the stored reason (4725a74). It
retries a route if its new price exceeds what *that attempt* offered.

A payment above the balance fails at once. That cost 2 of 1,200 remote payments in `port-halder` (1,260 nodes, seeds 3 and 4),
whose payers received money before the deadline.

## What failed

- The locks of a failed payment were first found by their deadline. Then locks moved to the ledger's time, and the
  test failed in about half of its runs. We first blamed the test; the filter was wrong.
- A relay's refusal was reported as "you have 9.96". The router heard of the release before it heard of the refund, and the
  funder dropped the reason of a lock that was added and ended in one merge.
