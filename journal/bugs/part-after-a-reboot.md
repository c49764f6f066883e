# A new part waited for a recovered one (M1)

**Found by** the fault search (seeds 11027929 and 77002569), and shown on real processes by a tester of the core.

**Symptom.** A payee accepted one part and rebooted, and that part's last relay left. The other part arrived, and its route stayed locked for 10 minutes after the deadline, with all its nodes in contact.

**Cause.** The payer committed a set that the payee could not take: the first receipt needs every part's fence (P12). Only the new part's timeout ended it.
Seed 11027929 had stopped failing without a fix, so the sequence is now a directed test.

**Fix.** Such a set is not committed. The payer needs all accepts from one boot of the payee, which also covers a part that an old store hides. The payee accepts a recovered part only after its fence.
Until then it sends `PartQuery`, which draws the payer's secret or abort as an accept does. A payer of release 0.3 ignores that message.

Releasing the new part at the deadline was rejected: it fails a `committed` payment whose secret arrived in time. Sending nothing before the fence was rejected too: a lost abort would never be repeated.

**Cost.** If the recovered part's channel resumes only after the deadline, the payment is now `failed` instead of `committed` and later `saved`.

**What remains.** If the payee reboots after it has accepted every part, they wait for each other. [No rule avoids that](../decisions/incomplete-sets.md), and `known_issues/parts.rs` in `tests/wallet` shows it.

**Tests.** `tests/wallet/recovered_parts.rs`, and `new_part_ends_at_the_deadline_although_the_relay_of_a_recovered_one_is_absent` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
