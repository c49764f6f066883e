# A predecessor that ended late let a mistyped batch pay again

**Found by** a tester of the clients.

**Symptom.** `Week 2 --after ID` paid while the single payment `ID` waited for a phone that was off. `Weak 2 --after ID` then paid everyone again, with exit code 0.
After a lost store, `Weak 2 --after "Week 1"` did the same once a rerun of week 1 had recovered its receipts.

**Cause.** A predecessor accounted for every payment before its first history entry. That entry is written when a payment ends or is recovered, and a running payment counted as the newest.
The start was also read only from the payments to the file's recipients.

**Fix.** Each payment stores the length of the history at its creation, `start_sequence`. A predecessor accounts only for the payments that are proven to have started before it:

- Its start is the lowest `start_sequence` of its payments to anybody. It has none if one of them was recovered, or stored by 0.5 or earlier, and then accounts only for itself.
- Lost history may hide an earlier start. Unless the history is proven complete, a batch accounts for a recipient's older payments only if it has made an equal attempt to that recipient, whose check needed the user's `--after` for them.
- `--after` with a name that has no record is refused, unless the run is forced, the wallet may lack it, and a recipient lists one of its ids. That batch could start later, and would then account for this run.

`refund` compared a repayment with its sale by the same order, although a sale too can be recorded late. It now warns of an equal payment within 24 hours on either side of the sale.

**Found later** by a tester of the fixes. The first fix trusted a predecessor unless something disproved it, and two mistyped runs paid again.
While a loss was still unverified, the last row of a lost `Week 1` passed for its start. And `--force` accepted any unknown name in a boot without a sync, although that batch started later. The last two rules now need proof.
After the upgrade, the refusal of a rerun also called the newest unconfirmed batch the last one. It now says that the order is not proven, and why.

**Rejected.** A rerun after the upgrade could rely on the check of its failed attempt, but 0.5 made that check with the wrong order, so the attempt may itself be a mistyped repeat.
`created_at` has whole seconds, and comes from a clock that may be unset. Naming every equal batch needs 51 options in week 52.
A file with each run's `--after` can be lost or restored apart from the store. Requiring the equal attempt always would refuse every list whose members change.

**Cost.** Up to 9 bytes in each of a payment's two records. The first batch after the upgrade, and a rerun, name each earlier equal batch. After a loss, and in a boot without a sync, a recipient who skipped the predecessor needs one more `--after`.
A forced run with an unknown name first waits for a recipient that lists it.

**What remains.** After a loss, a user can run week 1 anew with `--after "Week 2"` for a recipient whom it never paid. Week 1 is then the newest batch by every record and by the user's word, and `Weak 2 --after "Week 1"` pays that recipient.
Those records equal the ones of weeks 2, 3 and 4 under other names.

**Tests.** `no_command_pays_a_recipient_again_under_a_mistyped_name` runs random sequences of slow, failed, recovered and lost payments, with unverified histories and `--force`. The directed tests are in `tests/wallet/cli/agency/predecessors.rs`.

**A third tester** found that a predecessor's later payment of another amount still dated it for a recipient, so a mistyped rerun repeated a lost payment. Only a payment of the row's amount does so now.
The search for a lost predecessor also gave up after 20 absent recipients, and a real run now asks them all. The sequence test has one amount for each name, so both have directed tests.

A dry run gives up after 20 absent recipients, and then lists its rows as [undecided](dry-run-takes-silence-for-failure.md).
