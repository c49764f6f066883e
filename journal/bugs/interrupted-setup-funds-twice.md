# An interrupted `ledger setup` funded the residents twice

**Found by** a tester of the town's tools.

**Symptom.** The operator interrupted a run, deleted the half-written `--homes`, and repeated it. With `--total 33750.00` the supply ended at 42,490.00. Other kiosk names in the roster had the same effect.

**Cause.** The deposits of planned channels are credited before the plan is stored, and the guard against a second plan knew only stored plans. New kiosk keys gave the credits new ids.

**Fix.** The guard also counts the channels that only a credit shows. A credit's id is a hash of the two ends, so it tries each known wallet as the peer of a credit that no plan explains.
A run stores the names of new ends before its first credit, since an end without a deposit has no account.

**Found later** by a tester of the fixes. A run that ended before its first credit left those names behind, and a repeat without the homes gave each a second key.
`town check` and the town's directory now omit a member that has no account and has never synced, if a member in use has its name. The record stays, since the guard may need its key. If the repeat has other names, the old ones stay listed.

**Rejected.** Storing the plan first lets a wallet accept a channel from its other funds. A mark in the id needs no search, but a `ledger setup` of 0.5 would not see such credits, and would repeat them.

**Cost.** One hash for each pair of a wallet and an account with such a credit, which includes those of `ledger fund`; not measured. One more write of each new member.

**Tests.** `tests/wallet/ledger/interrupted_setup.rs` kills a run after each of its requests, and repeats it unchanged, without the homes, and with other kiosks.

**Open.** The filter of keyless duplicates also hides a real member that has a used name, no account and no sync yet (`unused_member_of_another_roster_is_listed_beside_its_namesake`). Telling them apart needs a mark on the records of an unfinished setup.
