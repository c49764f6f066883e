# A node ran in a home that anyone could write

**Found by** a tester of the ledger's tools. `init` in an existing directory of mode 777 left it so. The files had mode 600, but any user could replace them.

**Cause.** Only a new directory got mode 700, and the node checked only files. The ledger's directory and `data/` had the same gap.

**Fix.** `restrict_directory` runs wherever one of them is locked or opened. It sets mode 700 if others can write or the directory is empty, and fails if they
still can write. It refuses a sticky directory instead, so that root's `init --home /tmp` does not change `/tmp`.

Rejected: refusing every such home. Existing ones of mode 775, made under umask 002, would stop after an upgrade. It also [checks owners and entries](foreign-files-in-a-home.md).

**Tests.** `homes::other_users_lose_write_access_to_a_home_and_to_the_ledger`, `homes::shared_directory_is_refused_and_keeps_its_mode`. **Cost.** None measured.
