# Reservation work that pays nothing

## Problem

Prepared towns start tens of funding locks for each node, and the policy took a sixth of the simulator's time in a preparation. A build with traces followed each reservation from its plan to the payments that it made.

`storm --seed 301` at 315 nodes for 12 hours, and the preparation of `bluetooth --seed 301 --crowded` at 1,260 nodes:

| work | count | what it achieved |
| --- | --- | --- |
| `storm`: plans over the internet, mostly every 10 s for 15 minutes | 17,875 | 608 changed anything |
| `bluetooth`: funding locks of the preparation | 25,776 | 4,349 opened; half of the refusals came from the vendor's own channel |
| of those, searches of the low priority with over two locks, mostly halvings | 11,314 locks | 83 opened, and paid one payment |
| `storm`: searches for a hub at the low priority during the outage | 320 | 11 opened, and paid nothing |
| `storm`: searches of the outage that took over 100 s | 631 | 68 opened, and paid 12 of 1,462 payments, so they stay |
| `storm`: relays' requests for a close, with those that a sleeping peer was spared | 7,545 | 63% were for 271 reservations, each chosen nine times or more |

One retry never slowed down. A refusal at a lower priority reset the count of attempts, so a full path was tried at every priority again each hour.

## Changes

| change | effect by itself |
| --- | --- |
| A preparation plans again only when a retry is due, a reservation opens or fails, or a listing arrives. | `storm`: 20,550 plans become 4,033, of which the outage has about 2,500. |
| A halving stops at half a typical purchase, and offers one lock instead of two. | It is the only change to the preparation's locks. `storm` starts 4,760 locks in all, against 5,711. |
| A refusal at a lower priority cancels only its own attempt. | A full path is tried after 1, 2, 4 and up to 32 hours. Not measured by itself in a town. |
| Without the internet, a hub or a stranger needs the medium priority, as it did in a partition. | Not measured by itself. |
| A relay doubles the interval of its requests for one reservation, from half an hour to 8 hours. | 7 requests on the first day instead of 48. |

Together, that `storm` has 82.0% on time at the counter and 81.9% remotely, against 81.5 and 81.1, which is noise.

The preparation of `bluetooth --seed 301 --crowded` offers about 17,300 locks instead of 25,800.

## What remains

The number of searches hardly fell. A prepared half-connected town of another generator, with 1,050 nodes, makes 14,636 plans instead of 67,117 in 90 minutes, but still starts 24,202 searches against 24,581.
Of its preparation's 19,389 searches, 62% open, so most are the plan itself: 11 reservations for each node, of which few pay in the first hours. The second and third locks of a search open a fifth of them, so those stay.
Nearly all failures are refusals for a relay's share, which does not say how much room there is.

## Later days

`storm --seed 302` at 315 nodes ran for five days and its drain, and kept every promise. On days 2 and 3 its wallets started about 900 searches a day, so the work does not grow.
A sixth of them opened, and those paid about 200 payments on these two days. Wallets without a kiosk channel start 96% of the searches.
A third of all fail because the first phone is asleep. After a refusal at the high priority, a wallet also tries each other hub behind the same relay, mostly without a lock. Both stay, since such searches are also the ones that succeed.
