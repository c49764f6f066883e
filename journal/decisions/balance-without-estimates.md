# The balance states only signed figures

## Problem

"You own" added the ledger account to the channels. Without the ledger, the wallet estimated the account from the openings and payouts that its peers reported,
with two stored keys and about 170 lines. Each fix of that estimate was followed by a case on the other side, and eight tests were expected to fail:
it [lacked a payout or counted a withdrawn one](../bugs/estimate-without-the-ledger.md), [lacked the whole account during a refill](../bugs/owned-money-during-a-refill.md),
[counted a paid lock](../bugs/owned-money-counts-a-paid-lock.md), and [lost its mark on a disk image](../bugs/unverified-balance-without-its-mark.md).
A withdrawal leaves no trace at any peer, so no estimate can be right.

## Options

| Option | Result |
| --- | --- |
| Keep the total, and mark it until a ledger sync | The mark is on for a whole outage, and the figure under it is still a guess |
| Let `owned_cents` mean the channels only | Old programs keep getting a number, but silently lose the account |
| Let it be the total when confirmed, and else the channels | The same field has two meanings, and an old program shows the jump as a loss |
| **Null unless confirmed, beside `channel_funds_cents` and the signed account** | An old program fails visibly, and every figure has one source |

The last was built. A recovered lock whose payment record is lost is `undecided`, and in neither figure.
A payout that a peer passes on no longer changes the stored account. At first it then showed nowhere but in the history, and a test of a close by proxy left its payee with 0.00 in every figure.
Such payouts are now stated apart, as `later_payout_cents`.

## Checks

The models still judge every state of a node that kept its disk. If its account is not current, they compare its channel funds with the deposits and payouts of the channels that it knows.

## Cost

After a reboot in an outage the wallet shows no total.
