# One receipt, one total, several reservations

**Problem.** A receipt covered an attempt's terms, but neither the condition nor the total. A funder could sign any old attempt
again with the capacity as its total, and every verifier took the claim. The vendor concluded that it had lost history. Separately,
reservations of 30.00 and 15.00 could not pay 40.00. Claims of format 2 are inside signed states, so their bytes cannot change.

## Binding

| option | verdict |
| --- | --- |
| Put the condition and the total into the terms | A relay would need the terms to check them, and receipts, stored payments and their text would all change. |
| Wrap the terms hash with both | The receipt's text needs 40 more bytes, or nobody can verify it alone. |
| A second signature of the beneficiary | 64 more bytes and a third verification per claim. |
| Derive the secret's hash from the secret, the condition and the total | Chosen. The terms hash covers that hash, a claim keeps its size, and payer, payee and receipts are untouched. |

Accepting unbound claims everywhere would undo the rule, and refusing them would lose stored money. So a new condition's id ends
with a 4-byte tag, which an old random id has with a probability of 2^-32. A beneficiary ends a new lock without the tag. On a
migrated reservation, a funder can still pay itself poorer with a forged total; that counts as lost history only until the first bound claim.

## Top-ups

| option | verdict |
| --- | --- |
| Open a larger reservation and close the old one | Needs both amounts on every hop for a while, and vendors' inbound capacity is what limits reservations. |
| Enlarge the lock in place | A new operation on every hop, with its own partial failures, recovery and ledger rule. |
| One voucher per reservation, with a shared secret | An end with an old disk cannot rebuild the other vouchers from the one claim that a channel shows. |
| One voucher that lists its draws | Chosen. A claim on one condition converts to a claim on each other. It costs about 35 bytes per extra draw, and relays learn that the conditions belong together. |

A total of zero, which no valid voucher has, marks the longer encoding, so no record needs a migration.

## What the checks found

- A dishonest beneficiary ended one draw without its claim and redeemed the other. The funder then derived a claim for which it had no
  commit any more, and recorded a loss of history (`top-up-dishonest-beneficiary`).
- Failing the payment with its first ended draw is a deliberate defect, and the same model finds it.
- The first models of replacements did not end: each refused repeat returned a receipt, and repeats cost no fault.
