# Checking virtual channels on the real code

**Problem.** The rules V1 to V11 were designed on an abstract model without amounts, fees, invoices, clocks or a ledger.

**Approach.** The existing search runs real engines and the real ledger, so it only needed requests, adversaries and
promises. Healing now also waits for the channels to catch up without any request, and then lets the reservation expire.
A capacity of 10 cents with a fee of 1 makes payments of 3 and 7 round the fee down and then earn it.

The first models had up to 1.3 million states with one fault, and six did not finish in 25 s. Most states only interleaved
redeems with payments. Marking the peers as out of reach defers the redeems, as in a real town, and cut `vouchers` from 1,088,484
states to 112,387. One model, `redeems`, keeps that interleaving.

## What it found

| found by | hole | fix |
| --- | --- | --- |
| random execution, seed 1521 | **Money loss.** A wiped beneficiary cannot take a claim until its last hop shows the lock again. If that happened more than 30 days after the expiry, it ended the lock at once with nothing, although the funder's close request had been arriving all along. A forced close alone takes 30 days. | It waits 14 days from when it first sees a lock, up to the margin of the claim expiry (V7). The seed itself also had two months without a usable message, which stays outside the guarantee; `beneficiary_that_recovers_its_lock_late_waits_for_the_close_request` is the case inside it, and failed before the fix. |
| the simulator's fault search | After both ends had lost their disks, each could hold its own countersigned copy of one version for ever. | C3 breaks the tie by key, and a rejected update starts an exchange of snapshots. The model `double-fork` fails without the two, and with the tie-break alone. |

Fees, rounding, the expiry, invoices, two locks with one condition and a race with ordinary attempts showed no hole.

## Wrong alarms

- Twice a relay lost money because the harness let a day pass on top of a 29-day visit interval, so that it missed a dispute
  window. Reservations in the harness now last six hours.
- A deliberate defect, refusing a commit before the last hop has resumed, broke no promise in the model `beneficiary-disk`. The
  funder fails nothing while its first hop is open (V10), and its close request carries the commit again. The refusal only
  closes a usable virtual channel, which `wiped_beneficiary_refuses_nothing_before_its_resume` checks, so the defect was removed.
