# A commit of release 0.4 with several draws closes its last hops 14 days earlier (V16f)

## Problem

[V16c](related-draws.md) binds only new funders. A voucher that 0.4 had committed could draw on two last hops with different expiries. If its vendor lost the receipt with its store,
the later last hop was paid out after the earlier claim expiry, and the payment failed although the lost store had shown `paid`.

[Filed locks](filed-locks.md) proves that the later offerer must close before its own day 60, on the funder's filing alone. It rejected that, because any customer could then close a vendor's busy channel.

## Rule

For a commit of release 0.4 with several draws, each offerer counts the days of V14d from 14 days before the expiry, and the beneficiary closes every last hop of a held claim. Relays forward no new lock with that release's id.

*Invariant:* by day 90 of the earliest draw, both ends of every last hop have consented to its payout.

A new direct reservation's id ends in another tag, as V12 did for format 2. So the early close applies only to the locks that were open at the upgrade, and no customer can cause it later.
A funder that is itself the last hop's offerer can still add such a lock, but it can close that channel anyway.

| option | verdict |
| --- | --- |
| The early close for every commit with several draws | Rejected earlier: a customer closes a busy channel from day 46. |
| The early close if the ledger shows that the draws are unrelated | Needs the other draws' conditions in the view, and a dishonest customer can still file such a commit. Not built. |
| The ledger files a held claim at the earliest claim expiry, without the later payout | A lying funder could get a receipt for a lock that a lost store had ended. That weakens V14f. Not built. |
| The ledger postpones the earlier claim expiry | Funder and vendor together freeze a relay's money for 14 more days. Not built. |
| The beneficiary ends a new lock with the old tag | A lost store of 0.4 may have taken vouchers on it (V2b). A relay's refusal is always safe. Not built. |
| **The early close only for the old tag** | Chosen. It changes no message, no record and nothing at the ledger. |

**Cost.** A last hop with such an undecided commit closes from day 46, unless its vendor has decided the commit by then. A reservation whose opening has not passed its relays at the upgrade fails, and is opened again.

## A second bug, found by reading

A sync's request is built with the time of the previous sync, and asked only for the commits of expired locks. An offerer without a signature of a later draw must close from day 16 (V16c), but its previous sync can precede that expiry.
It then asked one sync later, as late as day 74 of the earlier draw. The harness hid this, because it repeats each sync until nothing changes.
A lock whose days may be brought forward is now asked for from 14 days before its expiry: `offerer_without_a_signature_closes_in_its_first_sync_from_day_16`.

## Checks

- The models `legacy-draws` and `legacy-filed-draws` pass. They fail with the defects `NoHeldDrawClose` and `NoDrawLead`, which each remove one half of the rule. Two `legacy-held-claim` models add lost answers, lost disks and a dishonest funder.
- A throwaway sweep ran 1,800 partitions: either last hop the later one, by 1, 6 or 14 days, with no, one or both resumes, and random days of the syncs. All were paid whole.
- The fault search runs the old ids with `--set experiments.defect=legacy_reservations`. Its towns last minutes, so their expiries never differ by days, and it cannot show the loss itself.

The tests make such a voucher with the defect `LegacyReservations`, which the nodes lose at a reboot. No test of the project has a store of the real 0.4 with such a commit.

An independent test made such stores once, with real processes of 0.4. It cut off the receipt, upgraded, erased the vendor's store, and let the nodes reach only the ledger for 150 days.
The vendor got its 15.00 in all six runs, with expiries 2 to 13 days apart and syncs every 19 to 29 days. Without V16f it got nothing in one of two runs.

**Wrong guess.** `legacy-draws` passed with `NoDrawLead`. In its absences the offerer always syncs after the vendor's close, and so consents without the rule. In `legacy-filed-draws` the vendor needs the early filing to know the lock at all.
