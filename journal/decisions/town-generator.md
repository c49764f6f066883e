# The town generator

## Problem

Every headline figure is a share of a ceiling on a generated town. If the town is too easy, or is
adjusted after the router exists, the figures mean nothing. The presets had stated ranges: a 5 s counter
bound of 90% to 97%, a liquidity replay of 93% to 98%, and 4 hops as the most common path. Only
`scenario describe`, `bound` and `roofline` were used to reach them. The presets were frozen in 46b771d,
without a look at any result of the router.

## Structure

A counter payment needs a link between payer and payee when it starts. Three ways were considered, and
only the last was built:

- Pick payments from the finished contacts. `ten-days` has too many contacts to hold.
- Let each payment cause a walk. Then a load sweep also changes the radio graph.
- Generate walks and visits first. A customer at the counter gets a link, evicting another if needed,
  and payments are drawn from the visits. Contacts and payments then depend only on the visits, so
  contacts can be streamed and the payment rate changes nothing else.

A global tick would put all link changes of a second at one instant, which no radio does and which
would batch the mesh's updates for free. Each node instead scans every 2 s at its own offset. That also
emits contacts in order of start and keeps the link limits exact.

## Calibration of Port Halder (seed 1)

| change | counter bound, 5 s | liquidity replay | paths of 3 and 4 hops | radio links of the best counter path |
| --- | --- | --- | --- | --- |
| first version (95b45c9) | 94.5% | 99.4% | 7,157 and 7,054 | not measured |
| balances times 0.4 | 94.5% | 95.1% | the same | not measured |
| large vendors as leaves of the kiosk tree, not its root | 93.7% | 94.5% | 6,533 and 7,741 | 10 |
| partners, shops and home kiosks from wider circles; phone balances up by about a tenth | 94.4% | 95.8% | 5,739 and 8,789 | 15 |
| a constant 3% of nodes flat, not a random 2% | 93.2% | 95.8% | the same | 16 |

**The third row met every stated range and was still too easy.** Its best counter path crossed 10 radio
links, and its roofline was 0.37 s. The planning estimate for such a town was about 20 links and 0.52 s.
Everybody had a channel with the nearest kiosk and shopped next door, so channel paths hardly left the
neighborhood. Wider circles gave 0.53 s.

**Seed 1 hid the variance.** With the fourth row, seeds 2 to 5 gave 97.4%, 97.1%, 94.7% and 96.7%: two
out of range. Flat batteries were independent draws, so the number of flat kiosks varied. With a constant
number, and a higher share, seeds 1 to 9 lie between 93.2% and 95.3%.

Wages and supplies are 13% of the payments by count. To return most of the money without changing the
log-normal distribution, amounts are drawn first and the larger ones tend to go to them. They return 88%.

## The village

The wrong guess was that scaling the town down would scale its figures. With 14 kiosks, the phones that
have two kiosk channels join every pair of kiosks, and paths were mostly 3 hops (178 against 59 of 4).
That share now falls with the town's size. The sparse graph that remains is fragile: over six seeds the
counter bound ran from 80.2% to 98.6%.

A denser graph would steady the bound and lose the 4-hop paths. So `village` draws towns until one is
within the ranges, which took 0.1 to 0.6 s. The selection reads only the bound, the replay and the path
lengths. It rejects easy towns as well as hard ones.

## Islands

| gap between districts | bound by the deadline | mean time of the best lock and reply | of the sample, receipt possible |
| --- | --- | --- | --- |
| 200 m, narrow circles | 94.8% | not measured | not measured |
| 600 m, narrow circles | 85.0% | 545 s | 73% |
| 600 m, wide circles | 80.6% | 854 s | 59% |
| 400 m, wide circles, 3 hours | 89.0% | 701 s | 75% |
| the same with 3% flat (chosen) | 86.8% | 721 s | 72% |

The first three rows are 20-minute runs. The chosen town has 4,900 payments in flight under an omniscient
router, counting those that cannot finish until their deadline. Its receipts cost more than planned:
the full flow with P10 reaches 83% of the bound, against an estimate of 88%. The likely causes are that
the payer has left the counter when the lock arrives, and that the last relay is in another district.

## Ten days

With 6 times Port Halder's balances, the replay over all ten days was 96.0%. That seemed too little
depletion, so the factor is 4: 99.9% on day one and 78.8% on day ten, at 630 nodes.
