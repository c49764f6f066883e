# Which channels a kiosk refills

A kiosk sees the ledger for ten minutes a day, and its account is smaller than what its channels could take. It must decide in that window what each channel needs until the next one.

## Options

| option | verdict |
| --- | --- |
| Restore each channel's opening balance when half is gone | Needs no state, but gives a slow channel as much as a busy one. Not built. |
| Refill in proportion to all that a channel has lost | Needs no state, but has no time scale: too little on day 1, and four days' worth on day 9. Not built. |
| **A moving average of the net outflow** | Kept. It is one stored record. A full channel hides its demand, so the target is 2.5 days, which lets the estimate grow. |

The constants were chosen before the first run and not tuned.

## What it gains

`lab/scripts/add_uplink.py` gives the kiosks half as much money again: in their accounts, with one uplink at noon, or in their channels before the storm.
Each row is one run of `sim --seed 1` with the drain and no violation, at 30a620ee; the rows as given are of 57d1a49e. Figures are percent of the counter payments on time.

| the second generator's `tight` | day 1 | 2 | 3 | 4 | 5 | 6 | day 6, of the affordable |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as given | 77.5 | 58.6 | 77.4 | 67.1 | 64.5 | 62.0 | 63.8 |
| the money in the channels | 79.2 | 60.3 | 78.6 | 70.7 | 66.1 | 65.3 | 67.1 |
| the money in the accounts, and the uplink | 78.9 | 65.7 | 78.1 | 76.5 | 63.7 | 72.2 | 74.2 |

The same money pays 7 points more on the last day when it goes where the sales were. Day 5 is lower: the policy follows yesterday's vendors, and that was not traced.

In `storm` at 315 nodes, day 10 rises only from 53.3 to 56.2, which is 60.6% of the affordable. I had expected full vendors to be the cause there too.
The [replay](funds-on-late-days.md) shows that the residents' side binds, and that unlimited kiosk funds would gain 1 point at full size.

## What failed

- **The policy first ran after every view.** An outside checker that takes each channel's total as fixed then reported 7,630 violations in a town with a working ledger: the kiosks had moved their accounts into channels.
  No money was lost, but an operator's books would have been as surprised. It now runs only in an outage, unless `only_in_outage` is off.
  My first test of an outage took any view from a gateway for one. After 30 s without the ledger, the first kiosk that reconnects is the others' gateway, so that checker failed again. An outage now takes 2 minutes.
- **Two samples were false.** A view without an account has no time, so the averages began in 1970 and the policy was nearly inert. After a disk loss, all past sales counted as one day's. A review found both.
