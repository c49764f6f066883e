# Enrollment without custody, and `town check`

## Problem

Tried as an emergency manager would, `ledger setup` opened a channel only with both keys. A self-made wallet needed `channel open` with the right amounts, and a manual `channel accept` at the kiosk.
Proposing from the kiosk stopped at 64. The documented roster gave its resident no `peer_deposit`, so she could receive nothing. To know whether the town was ready, one had to run `status` on each device.

## Options

Only the last was built. The others were rejected on paper.

| how a wallet learns its channels | why not |
| --- | --- |
| The ledger opens them on the operator's word | Both ends' signatures are in every certificate, so it needs a new rule that moves money. |
| Kiosks propose, and the resident accepts all proposals | Anybody with an account can propose, so "accept all" would tie her money to strangers. It also needs a limit far above 64. |
| A signed file for each resident | 1,000 files to deliver, and nothing for `town check` to read. A common file would publish everybody's deposits. |
| **The ledger stores each member's planned openings, and shows them in its view** | Chosen. It is data only. The channels open by the existing `Open` and `Accept`. |

The rule: *a node signs a planned opening only if its user has accepted that channel id, or has set `accept_roster`.* The id covers both keys and deposits, so a later roster cannot reuse a consent.

- **The lower role proposes.** A resident has few channels, so nobody reaches the limit of 64. Kiosks and vendors only accept, from a stored consent.
- **A stored consent never proposes.** Otherwise a restored disk would repeat a proposal that its user had withdrawn.
- **The deposits are credited before the plan is stored,** once per pair and end. A channel whose deposits were credited is never opened by the operator later, even if both homes turn up, since that would fund it twice.
- **The report is coarse.** A wallet's exact room at every sync would show the ledger each payment. So `will_run_full` uses the deposits, and a fill level only if the vendor shares it.
- **"Prepared" means an open reservation,** not that `prepare` has run: in a new town that command reserves nothing and succeeds.

## Result

1,000 self-made wallets with two channels each, as real processes of a debug build: setup 1.5 s, all joins 21 s with eight at a time, the kiosks' acceptance 1.1 s, `town check` 0.1 s. That took 1,001 commands on devices, against 4,000 before.
In a town with six planted faults, `town check` names exactly those. Of 65 variants of a roster, none was misread; one ordinary form, `5.0000E+02`, is refused with its line.

## Wrong guesses

- **That every sync has a new sequence.** Only one with an action on a proposal does, so the first guard against replayed reports dropped nearly all of them, and the check named ready wallets. The guard now compares the revision that the wallet has seen, which each stored report raises.
- **That 8 KiB suffice for a request.** A kiosk's consent to 1,000 channels has 19 kB.

## Open

A roster cannot remove a member or change a planned deposit. The consent rule has tests on whole nodes, but no model check: it adds no action to the protocol's money rules.
