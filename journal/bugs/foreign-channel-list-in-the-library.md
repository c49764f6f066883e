# The library restored another wallet's channel list

**Found by** a tester of the security guards.

**Symptom.** After `restore_wallet` with the list of a wallet that held 77.00, a wallet with 10.00 showed 77.00 while the ledger was out of reach.

**Cause.** Only the command `restore` compared the list's credential with the key. `restore_wallet` gets no key, and the boot checked only the parties of the channels.

**Fix.** The boot compares every new or copied list with its key before it writes the list, which also covers a file that was copied in by hand.
It clears the account balance of a restored list that has neither a channel nor a credential, as the command did.

**Rejected.** A key parameter for `restore_wallet`: it breaks existing apps, and `Wallet.start` could still get another key.

**Cost.** One signature check at the first boot on a list.

**Test.** `foreign_files::channel_list_of_another_wallet_is_refused_at_the_boot`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
