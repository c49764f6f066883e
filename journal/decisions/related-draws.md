# The draws of a voucher share a last hop or an expiry (V16c to V16e)

## Problem

[Filed locks](filed-locks.md) left two losses, both for a voucher with draws on two last hops whose vendor loses its store.

1. With different expiries, the later last hop closes after the earlier claim expiry, so the held claim is never filed. That entry proves that no rule about closes fixes this without closing busy channels early.
2. If one draw was redeemed, its relay files that claim too late for anybody to copy it to the other draw.

## Decision

- **V16c** A funder combines only reservations with one last hop or one expiry. *Invariant:* every last hop of a voucher closes by the days of its earliest draw.
- **V16e** A new reservation takes the expiry of an earlier one at that payee if it loses at most a fourteenth of its lifetime. Those of one `prepare`, and top-ups of one day, so stay combinable over any hops.
- **V16d** The ledger converts a claim to every draw with a filed commit, whichever of the two is filed first. Anybody who sees the claim could do the same, so it grants nothing new.
- An offerer that lacks the signature of a later draw's lock closes from day 16 of that lock, which is at most day 30 of the earlier one. No filed state can show that lock.

The vendor does not enforce V16c. A funder that breaks it gains only if the vendor loses its store, where a lying funder is outside the guarantee, and the open commits of release 0.4 must still be paid.

| option | verdict |
| --- | --- |
| One last hop only | A `prepare` that needs two routes could no longer pay its whole amount at once. |
| One expiry only | A top-up after the first day never combines with the remainder. |
| Round every expiry down to a day | Stateless, but shortens every reservation, and separates two that straddle midnight. |

## Checks

`lost_draws.rs` runs each case with 9 schedules of ledger syncs. A throwaway sweep ran four cases with 280 schedules each, and none lost money.
Without the close from day 16, 22 of the 280 did for a lock without a countersignature; the first 8 schedules had all missed that.
 The models `lost-draws` and `lost-draws-of-one-expiry` pass, and the first fails with the defect `UnrelatedDraws`.

## Cost, and what remains

A payment that needs two reservations from different days and over different last hops now needs a route.
In the first 130,000 s of the second generator's `tight`, 63.11% of 1,358 counter payments were on time with V16c and V16e, and 63.40% without (one run each, before hub channels were chosen).

A voucher that 0.4 had committed kept the first loss, until [V16f](legacy-draws.md).
