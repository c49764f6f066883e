# A payee dropped a secret that had arrived in time (P12, L8)

**Found by** a code review, and shown on real processes by a tester of the core.

**Symptom.** A payee without its store closed its channel, resumed it, and got the secret. The payer left, and the committed payment was refunded on day 90.

**Cause.** A payee that has given a partial consent cannot enforce a lock. It asked for a visit to raise the consent, but kept the secret only if the channel was already frozen.
The same mistake had three more forms. A waiting secret was only in memory; a resume that replaced an old copy discarded it; and one that came before its lock's resume was ignored.
The models missed all four because their payer always returns and repeats the secret.

**Fix.** Every secret that cannot be taken yet goes into the store, and is taken at the next fence or ledger answer. Anyone can send a secret that matches no lock, so a boot stores at most 256
of those. Relying on the payer's repeats was the old rule.

**Cost.** One write for each secret that waits. A payment between running nodes has none.

**Tests.** `secret_that_arrives_on_a_closing_channel_is_taken_without_the_payer` in `tests/wallet`, and the first two in `secrets.rs` of `lab/conformance`. All three fail without the fix.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
