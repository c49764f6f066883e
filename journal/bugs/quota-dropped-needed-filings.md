# The ledger's quotas could drop a filing that a relay needed

**Found by** a tester who read the [quotas](ledger-quotas.md), and shown on the ledger's rules.

**Symptom.** Past an account's first quota, the proofs inside its submission were not filed, so a relay that had lost its disk was not paid for the hop before.
And one channel's dispute could use up the second quota of all others.

**Cause.** The second quota looked only at states that were already stored, and was one count for the whole account.

**Fix.** Each channel that is not closed has two further quotas for each party: one for the open locks of its submitted states, and one for the proofs and claims inside them.

An account without funding or channels keeps its quota of 0. Only pending locks can pay it, and they need none.

**Rejected.** Filing everything in a submission: two keys of one owner can sign any number of states.

**Cost.** An account in a dispute can add three times its quota, instead of twice.

**Tests.** `exhausted_quota_drops_no_proof_of_a_submission` and `dispute_does_not_exhaust_the_quota_of_another_channel` in `crates/ledger/tests/ledger/quotas.rs`.
