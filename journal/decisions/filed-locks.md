# The ledger shows a lost funding lock from its offerer's filed state (V14d)

## Problem

A vendor that loses its store together with a receipt must sign the commit again, and needs the lock for that. The offerer of the last hop showed it by an early close.
An exchange after the expiry suppressed that close, so that no customer could close a busy channel. A vendor that took the commit after such an exchange and then lost its store
saw the lock only in the outcome of L4, which can be after the claim expiry. The payment failed, although the lost store had shown `paid` ([earlier work](held-claims.md)).

No rule about closes can fix that. On day 30 the offerer cannot tell a vendor that lost its store an hour ago from a healthy one, and its next sync may be on day 60.

## Rule

From day 30, a filed commit makes the offerer of the last hop file that channel's state, and the ledger shows the lock to both ends. From day 60 each closes the channel, also after a lost store.
An offerer without a signature of the lock closes at once.

*Invariant:* by its first sync after day 60, the beneficiary knows each lock that has an undecided commit. A lock from a filed state pays only through a held claim (V14f), since a later state may have ended it.

It replaces the early close, and the stored exchange times. The state carries the beneficiary's own signature, and filing it also files its claims, which an old store may lack.
The ledger needs no new record, because relays already file states (V9b).

## Wrong guesses

- **Showing the lock only to the beneficiary.** An offerer that lost its disk after the filing then never closed, whereas the early close had been on record. 7 of 5,000 random walks left a commit unpaid, and 2 after the ledger showed the lock to both ends.
- **A committed lock is in the peer's signature.** After crossed lists or a lost countersignature it is not. Such an offerer still closes early. The old rule missed the lost countersignature, which lost the payment too.

## Checks

The models `late-lost-commit`, `filed-lock` and `filed-lock-dishonest-funder` pass, and the first fails with the defect `IgnoreFiledLocks`. `filed_commits.rs` has a test for each sentence of the rule.

A throwaway random walk ran 5,000 histories of 125 days on three nodes, with one lost disk, reboots, partial contacts, forced closes and sync gaps of up to 29 days. No payment that was shown as paid failed.
The oracle objected to two kinds of history. In 24, the vendor lost its disk after day 60 and was paid in full, but no boot had shown the sale. The other 2 are the second case below.

**Cost.** An idle channel with a filed commit closes from day 60 instead of day 30, so that commit may be paid a month later. A busy one files its state once in each boot, for each new such lock.

## Rejected: count from the earliest draw

A held claim with draws on two last hops waits for both payouts, and the later close can miss the earlier claim expiry. The rule that was tried:
for a commit with several draws, the days of V14d count from 14 days before the expiry, and the beneficiary closes every last hop of a held claim.
It is [a patch](filed-locks-earliest-draw.patch) on 7969f46d.

The expected-to-fail test passed with it, and no payment that was shown as paid failed in 1,200 random walks with such draws. No model was run.
But a commit with two draws then closes a busy channel from day 46, unless its vendor has synced since day 31. Any customer can file one, and
`commit_with_two_draws_closes_no_busy_channel_before_the_beneficiarys_sync` fails. Each sync also asks for every open lock instead of the expired ones.

A better rule of this kind does not exist. Let the expiries differ by 6 days, and let the later offerer sync on days 60.5 and 90.5 of the earlier draw, and the vendor first on day 61.
The payout by day 90 needs that offerer's consent on day 60.5, which is day 54.5 of its own lock, and it has seen only the funder's filings. So one of these must change:

| change | cost |
| --- | --- |
| A commit alone closes a channel before day 60. | The patch. |
| The ledger postpones the earlier claim expiry while it holds the claim. | A payee can freeze a reservation for up to 14 more days, which weakens a promise. Not built. |
| A voucher draws on two last hops only if their expiries are equal. | Such payments need a route. Not built. |
| The offerer binds itself at the ledger to keep the one lock open, and that replaces the payout in V14f. | A new stored promise that must survive its lost disk. It would close no channel at all. Not built. |

## Still open

The two losses with several draws are [fixed](related-draws.md).

- An offerer that loses its disk *before* it files knows no lock, and consents only after the beneficiary's close. If the beneficiary has rebooted and the two never meet, the payout can miss the claim expiry.
  The committed payment then fails at both ends, and nobody loses money: `commit_is_paid_although_the_offerer_loses_its_disk_before_it_files_the_lock`.
- A view lists 1,024 filed locks, the largest commits first. A vendor that has lost more than that many locks with undecided commits gets only those.
