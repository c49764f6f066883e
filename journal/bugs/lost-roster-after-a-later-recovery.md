# A lost roster was refused after a later recovery

**Found by:** a tester of the operator's tools.

**Symptom:** The ledger moved to its final disk between `recovery end` and the repeat of `ledger setup`. The setup then said that the members had opened their planned channels themselves, and its remedy left each of them a debt.

**Cause:** The setup recognized an adopted channel by an entry after the start of the *last* recovery.

**Fix:** It compares with the start of the first recovery, which the status now has. A separate cause for adopted openings lost: it changes the stored format, and misses the channels that were adopted before the upgrade.

**Cost:** After a ledger's first recovery, a channel that two members open themselves with exactly a later row's deposits counts as that row's, and is credited once. The operator's commands need the ledger's release to read a recovery's status.

**Tests:** `lost_roster_is_repeated_after_a_later_recovery`.
