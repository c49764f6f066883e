# `channel refill` reported the outcome of a kiosk's automatic refill

**Found by** a code review.

**Symptom.** At a kiosk, a refused refill exited with 0, and a certified one with 4, which invites a second deposit.

**Cause.** A channel holds one request. The view that decided the user's also ran the policy, whose request took its place.

**Fix.** The command compares the channel's deposit with the one that it has asked for. The cause of a replaced refusal is lost, and the page shows no refusal then.

**Tests.** `refused_refill_fails_although_the_kiosks_policy_replaces_it` and `certified_refill_succeeds_although_the_kiosks_policy_queues_another` in `tests/wallet`.
