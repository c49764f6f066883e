# A split sale was missing after a disk loss between its parts (M4)

**Found by** a tester of the core, from a limit in the documents.

**Symptom.** One part was settled and dropped from its channel, and the payee then lost its store. It received the other part, but
the invoice never showed `paid` and the takings lacked the sale.

**Cause.** A sale is shown once its countersigned parts add up, and the lost store had the payee's only record of the first.

**Fix.** Each part's settlement brings the payer a receipt, which leaves the payee in no other way before the sale is shown. The payer now keeps them all.
A part's terms name its amount, so the payee can check that a list of its own receipts adds up. A payee whose parts fall short asks for that list, also across reboots,
and shows the sale once each part's last hop has resumed without an open or refunded lock. The payer also sends the list when it meets a replacement of the invoice.

| rejected | why |
| --- | --- |
| A rule at the payee alone | After a second loss, a run in which the payer aborted the first part leaves the payee in the same state. |
| Receipts without the parts' amounts | A payer that aborted one of three parts could present the other two as the whole set. |
| The channel keeps a settled part until the payee allows its drop | It changes the ledger's rules, and lets a payee occupy a relay's slots. |
| The payer sends the receipts with the secrets (M3) | It lacks the last part's then, and a payee that finds that part settled asks for no secret. |

**Cost.** The payer stores one more record per part. The receipt of a split payment has text version 4, which neither release 0.3 nor a verifier written for it can read.
The sale stays missing if the payer loses its disk too, as any sale does when both lose theirs, or if release 0.3 sent the parts.
The models excused every split payment whose payee had lost its disk; they now do so only if the payer has too.

**Tests.** `split_sale_is_shown_after_a_disk_loss_between_its_parts` in `tests/wallet`, and `lost_part.rs` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).

**Later.** [One condition per set](../decisions/one-condition-per-set.md) replaced the secrets and receipts per part, and their filing (M5).
