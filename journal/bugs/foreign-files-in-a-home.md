# `init` wrote the key into another user's file

**Found by** a tester of the security guards.

**Symptom.** In a directory of mode 777, a second user created `identity.key.tmp` and kept a hard link to it. `init` set mode 700 and succeeded, and that user read the key.
A home of mode 755 also kept files that anyone could write, `ledger.redb` had mode 644, and a readable `ledger.key` was accepted.

**Cause.** A temporary file was truncated, so it kept its owner, mode and links. [The directory's check](writable-home.md) read only the directory's own mode.

**Fix.** The node and the ledger share one function that unlinks the file and creates it exclusively. A directory is refused if it or an entry belongs to anyone but the user or root.
It also gets mode 700 if others can write one of its files, or if all its entries are private. `ledger.redb` gets mode 600, and a `ledger.key` that others can reach is refused.

**Rejected.** Mode 700 for every directory: root's `--home /srv` would lock other programs out. So a home that also holds public files keeps its mode, and others can open and lock the directory.

**Cost.** Root no longer runs a node or a ledger in another user's directory.

**Tests.** `foreign_files::keys_are_never_written_into_existing_files`, which checks owners only as root, and `foreign_files::readable_directories_expose_no_files`.

**Expected to fail:** `homes::other_users_cannot_lock_a_home_that_holds_a_public_file`.

**Later fixed.** The node locks `home.lock`, of mode 600, and the test passes. It still locks `data/`, which also excludes a process of an earlier release.
