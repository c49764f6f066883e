# A vendor that lost its store refunded a saved voucher, and showed it as paid

**Found by** a tester of the core, on real processes.

**Symptom.** A customer paid 8.00 from a reservation and was off for 60 days. The vendor lost `data/` before it had redeemed the claim, and ended the lock at 0 on day 52.
The customer came back with the claim, in time for the ledger, and kept the money. The receipt that it returned made the invoice `paid`.

**Cause.** V14 took 38 days of silence at the ledger to mean that the funder holds no claim. V15 took a receipt as proof that a lock had paid for it.

## Fix

- A beneficiary ends a lock unasked only when the funder has stated its total: to this boot, or in a signed close request at the ledger, which a funder files from the expiry on.
  Otherwise the lock stays until its claim expiry, and the earlier boot's invoices stay `checking`.
- The lock can now be open in its last 30 days, where a new claim might miss the ledger. There the beneficiary shows the claim of a commit only to the ledger, and pays it when the ledger returns it.
  A commit with several draws was refused there at first, which failed a payment that the lost copy had shown as paid. The action `FileAllClaims` now files every draw, or none once one has expired.
- A voucher's receipt returns in one message with the claims that the funder's first hop has not paid. It shows `paid` only if each is redeemed or still can be. A funder whose lock ended short returns none.

## Rejected

| option | why not |
| --- | --- |
| Wait only after a detected loss | A store from before an offline voucher looks like a plain reboot. |
| No close request at the ledger | Every customer who leaves town would close the channel of a vendor that has rebooted. |
| Refuse every commit in the last 30 days | Built first. `absence-after-voucher` then failed a payment that the lost copy had shown as paid. |
| Redeem without the 3 s deferral | It narrows one window, and does nothing while the kiosk is away. |
| Keep a receipt until its claim arrives | A till would wait for a second message, and a customer who left after the first would take the only claim along. |

## What no fix can recover

A reservation pays with every relay out of reach, so at the receipt the claim is on two devices. If one loses it and the other never reaches a node or the ledger again, all remaining
nodes are in the same state as if nothing had been paid. Any rule pays the same in both cases, so it is wrong in one. Waiting for ever is the only alternative, and would freeze every relay's money for each lost phone.
The payer's `saved` then stands, and the vendor's answer is not `paid`.

## A commit whose receipt was lost too

The funder then has only its commit, which the vendor must sign again. Signing for a lock that it does not know could save a payment on an ended lock. A vendor that never met its kiosk learned of the lock
from L4's close, between day 60 and 120 after the expiry, which could be too late: the payment failed, although the lost copy had shown `paid`.

The offerer of an expired lock now asks the ledger for its commit, if the channel has had no exchange since the expiry. With a commit above the lock's total, it closes the channel from day 30 on.
The funder has filed by day 30, so the close comes by day 60 and the vendor's visit by day 90. A vendor with an open accept asks for the commit from the expiry on, which prevents that close.

| rejected | why |
| --- | --- |
| Close on day 30 for every open lock | Built first. It closed the channels of vendors in contact, since V14 ends a lock only after 31 or 38 days. |
| Close for every filed commit | A customer could close any vendor's channel by filing a commit of one cent on day 30. |
| A claim period of 120 days | It changes the meaning of signed locks, and ties up the money at an absent vendor for another month. |

**Still open.** An exchange after the expiry suppresses the early close. If the vendor restarts after it and before it has the commit, and never meets the kiosk again, the payment can still fail.
A claim that the ledger keeps secret until a close shows the lock open would cover that, and is not built. The limit of 1,024 such locks is [fixed](commit-behind-many-locks.md).

The early close costs a channel that has been idle for 30 days while a commit is undecided. Each visit grows by about 90 bytes per expired lock on such a channel.

## Cost and tests

**Cost.** If the vendor has rebooted and the funder reaches neither it nor the ledger, the money returns 90 days after the expiry instead of 38, and L4 closes the relays' channels toward the vendor after 60.
A receipt that returns before the vendor has resumed a lost channel, or in the last 30 days before the claim is redeemed, does not show `paid`. The ledger stores about 160 bytes per close request.

**Tests.** `filings.rs` in `tests/wallet`, `filings.rs`, `filed_commits.rs` and `late_commit.rs` in `lab/conformance`, and the [models with absences](../decisions/long-absences.md). Tests that are expected to fail show what remains: `known_issues/filings.rs`, and the last of `filed_commits.rs`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).

**Later.** The ledger now [holds such a claim](../decisions/held-claims.md), which fixes the case under "Still open".
