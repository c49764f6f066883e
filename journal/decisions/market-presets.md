# Presets in which phones are the vendors

## Problem

Every preset made kiosks the vendors and the hubs, and even `islands` is connected inside each district. On
another generator's `scattered`, e099bb6 saved 19% of the ceiling, and no preset showed that. The new presets
had stated ranges, and were fixed in 1cfdb3c from `describe` and `bound` alone, before any node ran on them.
The files of the six older presets are byte-identical to those of e099bb6 (compared at reduced sizes).

## Customers

A fixed set of shops per resident would make reservations look perfect, and a fresh draw on each trip would
make habits useless. A Chinese restaurant process lies between them. With a weight of 5.5 for a new vendor,
64% of the fourth day's counter payments go to a payee met before.

## Short contacts and a high bound

`scattered` needs a median contact near 10 s and a bound of 80% to 95%. Shorter ranges give the first and
lose the second. Seed 1, with one day of `scattered-days`:

| ranges, phone and kiosk | fading period | mean stay | `scattered`: median, bound | `scattered-days`: bound, contacts a day |
| --- | --- | --- | --- | --- |
| 12 m, 25 m | 30 s | 900 s (days: 1,350 s) | 12 s, 74% | 52%, 1.0 million |
| 16 m, 35 m | 8 s | 500 s | 12 s, 90% | 85%, 3.4 million |
| 13 m, 28 m | 15 s | 300 s | 12 s, 86% | 81%, 2.5 million |
| 12 m, 30 m | 30 s | 300 s | 10 s, 85% | 81%, 2.1 million |
| 12 m, 32 m (chosen) | 30 s | 270 s | 10 s, 86% | 83% over five days, 2.6 million with the nights |

Faster fading was the first guess. It only multiplies the contacts of people who sit together. More walking
shortens contacts and carries messages, so the fading stayed as it was.

Over all five days of `scattered-days` the median contact is 16 s and the largest component 10.3%, because the
schedule includes the nights, when people sleep together and most of their phones are off.

## `patchy` is at the percolation threshold

A kiosk range of 125 m gave a 5 s bound of 47%, and 135 m gave 80%. So the seed selects a town, as for
`village`. Judging three hours with their faults failed: one flat kiosk decided, and whole runs came out at 51%
to 78%. The sample now has no faults and must lie within 68% to 80%.

## Funds

Money flows one way in a market. With 10 times Port Halder's balances, the liquidity replay of
`scattered-days` was 87%; 20 times gives 98%, within Port Halder's range. Vendors' inbound capacity still
limits reservations there (`reservation-policy.md`), and was not raised for that.

## The link model

A capped device used to reserve airtime for a frame when it was queued, so a link with four frames delayed
every other link by four. Now each link has one frame at a time in the device's queue, which makes the queue
round robin. Links without a cap keep the old path, and their results.

The Bluetooth presets split a mean delay of 30 ms (crowded: 70 ms) into half a connection interval and a
latency of 7.5 ms (15 ms). The bound and the roofline leave the wait for a connection event out, since it can be 0.
