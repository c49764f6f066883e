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

## Still open

If the receipt is lost with the disk, the funder has only its commit, which the vendor must sign again. A vendor that never meets its kiosk learns of the lock from L4's close, between day 60 and 120 after the expiry, which
can be too late: the payment fails, although the lost copy showed `paid`. Signing a commit for a lock that it does not know could save a payment on an ended lock.

The vendor needs a visit after its relay's close, and two visits can take 60 days. A fix was tried in which a relay closes 30 days after the expiry instead of 60. It paid that payment, but also closed the channel of a vendor
that was in contact with it, since V14 ends such a lock only after 31 or 38 days. Three other tests failed, and it was undone. Two fixes were not built: a claim period of 120 days, which ties up the money at an
absent vendor for another month, and a claim that the ledger keeps secret until a close shows the lock open.

**Cost.** If the vendor has rebooted and the funder reaches neither it nor the ledger, the money returns 90 days after the expiry instead of 38, and L4 closes the relays' channels toward the vendor after 60.
A receipt that returns before the vendor has resumed a lost channel, or in the last 30 days before the claim is redeemed, does not show `paid`. The ledger stores about 160 bytes per close request.

**Tests.** `filings.rs` in `tests/wallet`, `filings.rs` and `late_commit.rs` in `lab/conformance`, and the [models with absences](long-absences.md). Tests that are expected to fail show what remains: `known_issues/filings.rs`, and `commit_whose_receipt_was_lost_…`.

The on-time shares of three towns are in [the cost of the fixes](cost-of-the-fixes.md).
