# The ledger holds a claim until its last hop is paid out (V14f)

## Problem

A vendor showed a voucher as paid, and lost its disk together with the receipt. After the expiry it resumed its channel once, and rebooted.
It then had the lock and, from the ledger, the commit, but V3 let it sign nothing before the channel's outcome. That outcome needs the relay's
consent, which L4 gives between day 60 and 90, so the vendor's next sync could be after the claim expiry. The payment ended as `failed`.
An expected-to-fail test showed it ([the bug](../bugs/vendor-loses-voucher.md)).

## Rule

If the beneficiary has not heard from its last hop in this boot, the ledger keeps its claim secret until that channel is paid out. It files the claim only
if the lock is pending with no higher total than the beneficiary knew.

*Invariant:* a claim becomes public only in the step in which the beneficiary's own lock pays it.

It changes the rule for the last 30 days (V14e), which already showed claims only to the ledger. In those days L4 makes both ends give full consent, so the payout comes by day 90.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| File the claim at once. | A lost copy may have ended the lock. The vendor would show `paid`, and the payer would hold a receipt, for nothing. |
| The vendor closes on day 30 if it cannot decide a commit. | A vendor syncs at its boot, before the resume. A customer could close its channel with a commit of one cent. |
| Reveal the claim when the offerer submits a state with the lock open, as a design study proposed. | The offerer can submit an old state. The vendor would have to store that it may never end the lock without this claim. |
| Reveal it at the payout. | Chosen. It needs no new state at the node, and trusts no submission. |

Two things followed from reading:

- A funder that is itself the last hop's offerer closed 60 days late (V9b). With an undecided commit it now closes from day 60.
- A funder that has lost its store aborts unknown vouchers (V13b), while the ledger may still pay one. Such requests wait for the payout.

## Checks

`lost-commit` and `lost-commit-direct` pass, and fail with the defect `NoConditionalClaim`. The three `held-claim` models add lost answers, delayed requests, lost disks, a dishonest funder and a dishonest relay.

**Wrong guess.** The first models passed with the defect too. The long absence made every node sync twice at each interval, so a vendor always saw the outcome on the day of its relay's consent.
A second absence now syncs each node once, payees first. All models with absences use it.

The models then found two more defects:

- A relay counted a resume as an exchange, although the wiped vendor had not yet received the funding locks. Only a newly signed state now suppresses the early close.
- After the payout, the funder could return the claim or the receipt before the vendor had seen the outcome. The vendor took it for too late, recorded no sale, and reported a loss of history. It now leaves such a claim to the ledger.

No model fails without the ledger's condition: with one lost disk and honest, punctual parties, no copy ends a lock that has an undecided commit.
`image_shows_no_sale_for_a_commit_whose_lock_a_lost_copy_has_ended` covers it with a funder that is late.

## Still open

- The vendor takes a commit *after* an exchange that follows the expiry, loses a store that knew the lock, and never meets its relay again. It then does not know the lock, and the exchange has suppressed the early close.
  Expected to fail: `lost_commit_is_paid_although_it_arrived_after_the_last_exchange`. Closing for every commit lets any customer close a vendor's channel.
  The complete fix, not built: the offerer leaves the lock itself at the ledger for its peer. That would also replace the early close and its exchange times.
- A voucher with draws on two last hops waits for both payouts. If their expiries differ, the later close can miss the earlier claim expiry.
  Expected to fail: `lost_commit_is_paid_although_its_draws_expire_on_different_days`.

**Later.** The first case is fixed by [filed locks](filed-locks.md), which also records an attempt at the second. A test of this rule found [two bugs with several draws](../bugs/voucher-beside-held-claim.md).
