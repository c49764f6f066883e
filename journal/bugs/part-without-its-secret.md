# A part of a saved payment was refunded although every node visited the ledger

**Found by** a tester's check of clients' records, on real processes.

**Symptom.** A payee settled two parts, and lost its disk when only one settlement had been delivered. That one saved the payment. The payee then reached only the ledger for about 170 days,
which refunded the other part to the payer. No relay lost money.

**Cause.** The close shows the payee its lock, but the secret came only in a message from the payer (M3). The [signatures in a receipt](relay-loses-proof.md) do not help, since the payee sends none before every part is countersigned.

**Fix (M5).** A saved payer that lacks the proof of an open part files that message, encrypted for the payee and signed with [a key of the lock](visits-name-the-ends-of-a-part.md). The payee asks for it, and handles it like the message.
Relays ask for their overdue locks too. A filing makes them close 30 days after the deadline, since after L4's close the payee's next visit may be too late.

| rejected | why |
| --- | --- |
| The payee derives a part's secret from a settled one's | It could also derive those of aborted parts, and take more than the amount. |
| An accept carries the other parts' signatures, encrypted under its own, so that the existing filing of proofs suffices | The set is not fixed at an accept. A payer would get receipts of aborted parts, which M4 counts as paid. |
| The filing is addressed to the payee's account, which signs without seeing the lock | It would sign invented parts too. |

**Cost.** Each hop of such a part may close after 30 days instead of 60.

**Not covered.** A [first part that settles late](part-of-a-payment-saved-late.md), and [a payer with hundreds of open parts](secrets-behind-older-locks.md).

Nor is a payer that loses its own disk before it files. No rule can pay that part while a lock needs its secret (P7): the secret is random, only payer and payee ever held it, and the other nodes hold its hash.
A secret that the payer derives from its key would return, but not the knowledge of which attempts it had committed, so it would also give out those of aborted parts.
That leaves a new kind of lock, which [another part's proof pays](relay-loses-proof.md#split-payments). It is not built.

**Tests.** `part_proofs::saved_payment_is_paid_whole_although_its_wiped_payee_reaches_only_the_ledger` and `wiped_payee_settles_on_its_open_channel_with_the_filed_secrets` in `lab/conformance`. The tester's run was not repeated.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).

**Later.** [One condition per set](../decisions/one-condition-per-set.md) replaced the secrets and receipts per part, and their filing (M5).
