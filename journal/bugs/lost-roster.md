# A lost roster could not be repeated after its homes had moved

**Found by** a tester of the operator's tools.

**Symptom.** After an accepted loss, `ledger setup` refused the missing roster, since its homes were on their devices. Its channel stayed void, with a saved payment of 20.00.

**Cause.** Each run signed the openings anew with both wallets' keys. It also took a listed wallet without a home or an account for one of another ledger.

**Fix.** Before it changes the ledger, a run adds its wallets and signed openings to `agreements.bin` in `--homes`, under the ledger's key. A later run takes them from there.

**Rejected.** Collecting the certificates from visits: the roster would be refused until an end of every channel had visited.

**Test.** `lost_roster::lost_roster_is_repeated_after_its_homes_have_moved`.

**Cost.** One more file to keep. A roster of 0.3 or earlier has no entry, so its repeat needs the homes.

A channel that no roster made [returns by its certificate](lost-opening.md).
