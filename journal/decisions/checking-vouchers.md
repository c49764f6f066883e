# Checking payments that have no lock

## The problem

The checker judged a payment by its locks, and the audit by its path's fees. A voucher has neither: many payments share one
funding lock per hop, which is redeemed at any later time and for several of them at once.

## Options

| Option | Result |
| --- | --- |
| Match each redeem to the voucher with that total | Not built. A redeem skips the claims in between, so most payments would have no match. |
| Rebuild the two ends' state from their own events | Not built. It would repeat the protocol's logic, and believe the nodes that it judges. |
| Add up what the clients saw, and compare it with each hop's last claim | Kept. The last hop must pay at least the vouchers that were shown as paid, and the first hop at most those that did not fail. The receipt names the attempt, so a payment by both a voucher and a route breaks one of the two sums. |

The price is that a finding names a virtual channel, not a payment.

The audit does the same from the API alone. It recomputes every hop's lock from the relays' fee policies, and so each relay's
account to the cent. A split payment shows the path of only one part, so there the relays' accounts get its fee as slack; the
payer's, the payee's and the total stay exact.

## What was found

| Finding | By | Whose fault |
| --- | --- | --- |
| A relay's lock stayed open for good when its next channel was force-closed: 5 of 300 seeds | fault search | known; it showed that the search reaches the case before the fix |
| A channel's balances no longer added up to its total in the API | writing the audit's check | the API, which left out funding locks |
| A channel message took 16 s on a direct link: 2 of 900 seeds | fault search | the mesh's first version of replication |
| A restored payer's timeout made a payment `unknown` for good, although its payee could tell, and the history listed it as sent | audit | the payer and the history |
| A lock that the close resolved after the final views broke their sum: 5 of 200 seeds | fault search | the checker |
| An invoice was `unknown` to a payee with its disk intact: 56 of 400 seeds | fault search | the new rule. A rebooted payee cannot verify its disk while a channel peer is absent. |
| One part of a split payment was late, or stayed open: 3 of about 3,800 seeds | fault search | the checker, and a limit that nobody had stated: a rebooted payee waits for the last channel of every part. |
| A relay released an unforwarded lock 10 s after the deadline | fault search | the node, which could not tell the transit time of a boot's first lock. The rule is stricter than the promise, and was kept. |
| A payment was shown as paid with no settled lock: 3 of about 19,000 seeds, each with the right payouts | fault search | the checker. A crash had cost the event that named the attempt, so it now also reads the receipt. |
| A paused payer saved a payment 1.2 s into its pause | audit | the audit. SIGSTOP goes to one thread, and while that one waits for the disk the others run. It now waits until the process has stopped. |

## A check that was replaced

The audit required that no receipt has a later deadline than the client's. A receipt's deadline is now only an estimate of the
ledger's time. The new check needs no clock of the node: a payer that is paused, suspended or cut off from the request until the
deadline must not pay.

## Not covered

No run has a beneficiary that lies, and none lasts until a reservation expires. The model checks have both.
