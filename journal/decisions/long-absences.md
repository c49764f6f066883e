# Why no check saw the lost proofs and claims

Every check passed while [a relay](../bugs/relay-loses-proof.md) and [a vendor](../bugs/vendor-loses-voucher.md) lost money with one lost disk. Both bugs need two nodes to stay apart for 50 to 104 days after the loss.

| check | what it lacked |
| --- | --- |
| models | Healing began with every node in contact, which returns each proof by a resume. `claim-expiry` and `funding-claim-expiry` let the time pass, but the tests run them with no fault. No honest node could miss a ledger visit. |
| random executions | A message in flight is delivered long before four visit intervals have passed. |
| fault search | The storm lasts 10 minutes at most, and the drain connects all peers before the ledger's clock moves. An absent node never returns, and has no peer that loses its disk. |
| checker | Any absent funder excused a lost claim. |
| audit | Its 120 days keep only the customer apart. The kiosk resumes with the vendor at once, and the customer visits the ledger every 10 days. |

**Added.** After one disk loss, a model can heal in two further ways: after 116 days in which the nodes reach only the ledger, and after 87 days without the funder of a damaged beneficiary.
`absence-after-payment`, `absence-after-voucher` and `filed-by-funder` do that in every state, and every random execution in its last.
The checker no longer excuses a lock that the beneficiary has ended. It still excuses a funder that never returns, for which no fix exists.

## With and without the fixes

The defects `NoBackupFiling` and `EndWithoutFunder` take the two fixes out. `absence-after-payment` finds the first and `absence-after-voucher` the second, and both pass without a defect.

Checking only the last state of a random execution was not enough: `mixed-honest` and `virtual-honest` passed 600 seeds each from 8,200,000, also with `NoBackupFiling`.
So `mixed-absences` checks after each fault. Its executions on seeds 8,300,000 to 8,300,499, which had not been used before:

| nodes | seeds that fail |
| --- | --- |
| with both fixes | 0 |
| `NoBackupFiling` | 5 |
| `EndWithoutFunder` | 6 |

`check_models --absences --extra-faults 0` passed eleven older models with a disk loss. It fails `top-up-disk`, on the open case of a late commit with several draws. The other models were not run that way.

The fault search's seeds from 3,000,000,000 wipe a relay between the settlements of its two hops. Before the drain, the nodes then reach only the ledger for 140 days.
With `NoBackupFiling` 2 of the first 60 fail, and without a defect none of the first 100. No node misses its visits there, so they do not cover `EndWithoutFunder`. The audit has no such absence.
