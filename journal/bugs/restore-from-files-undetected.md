# A restore from files was not detected

**Found by** a tester of backups and restores, and a tester of public bug reports.

**Symptom.** The promises said that any restore from files is detected. After `cp -a backup/. home`, or with an old `data/` alone, a hub forwarded a redeemed reservation again
and ended 9.00 short, and a `failed` id paid. Any restore made a revoked `api.token` spend again. Without birth times, or with a backup by hard links, a revoked scoped token
returned. A home from before its first start counted as a new wallet, and rejected its own channel.

**Cause.** There were three copy markers. That of the channel list changed only with the set of channels, and `cp` keeps the inode of an existing file. The store and `api.token` had none,
and `init` wrote none. `tokens.toml` recorded its own inode, which ext4 reuses.

**Fix.** The ledger's numbered marker moved to `meshpay-platform`, and now guards the ledger, the channel list, the store, `tokens.toml` and the new `api.history`. A change creates the next marker, writes
its id into the guarded file, and removes the old marker. If that has another hard link, it gets a byte first, so that it never matches again.

- The store's marker changes at a boot, an orderly stop, a write of the list, a final failure, and a hub's redeem or end (S9h). Half a second after any other commit it changes too, beside the commits. The first version left those to the peers' signatures,
  and a tester of the fix lost a sale of 30.00 to that: offline, the marker never changed, and the absent peer exposed nothing.
- The first boot takes over the restores that format 5 has recorded. A backup of format 5 gets a new `api.token`. `token` refuses to edit under a running node of format 5. The same tester found all three.
- A store that mismatches counts as old for H5b and L8c, and pays no unmarked id (S8d). Its history is not marked as lost, so a moved home still runs batches and ends its invoices.
- `api.history` lists the hashes of the owner's tokens. A start with a revoked token, or with a copied list, draws a new token.
- `init` writes a marker. A provisioned home gets none, since it is made to be copied to its device.
- The channel list has format 6, so that release 0.5, which would not maintain the markers, refuses an upgraded home.

| rejected | why |
| --- | --- |
| A new marker before each forward of a hub | It adds syncs to the payment's critical path, and detection saves no unredeemed money: a lying funder hides that from a hub that knows of its loss too. |
| The ledger's rename, with one sync | Without birth times the rename changes the digest, so a kill before the second write would make a phone a copy for good. A hard link would keep an old list valid. |
| One marker for the whole home | An old store beside a current list would then wait for the ledger, and `token revoke` would need the running node. |
| A copy has lost history | Every moved home would refuse batches, and show its open invoices as `unknown`. |
| A certificate with the node's own signature proves a restore | A peer could certify an opening that the ledger never funded, for a node that has no pinned key. |

**Cost.** Each of those changes takes three more syncs: the new marker, and its directory twice. A write of the list takes six. A successful payment waits for none, except for a hub's redeem, but a busy node makes up to two replacements a second.
A home that was moved to another disk equals a restored one: from then on a chosen id needs `--first` or `may_retry`, and it gets a new `api.token`.
Without birth times, `chown` or `chmod` of a marker has the same effect. A disk image stays undetected, and so does a backup over the home that lacks only the last half second before a crash.

**Tests.** `crates/runtime/src/copy_marker/tests.rs` puts back every subset of the files of each change by six methods, and `no_restore_of_ledger_files_pays_a_withdrawal_twice` does so for a ledger.
`tests/wallet/recovery/file_restores.rs` has each symptom on real processes, and the upgrade. The model `failed-id-on-copy` finds the defect `RetryOnCopiedStore`.

**A second tester** found no false detection in 76 faults and 45 power losses under load, and these faults, all fixed:

- A start did not record the token that it had replaced, so that file alone could be put back.
- An upgrade without `data/` kept the token that a browser may store.
- On a full disk the failed replacement ended the process. The node now waits for space, and accepts no token meanwhile.

It also measured the marker's cost, in one run of 10 s each on ext4. A replacement takes four syncs and about 70 kB, so a node that is always busy writes about 12 GB more a day. An ordinary commit has since [renamed the marker](../decisions/renamed-copy-marker.md) instead.

| load | syncs, 0.5 | syncs, now | kB written, 0.5 | kB written, now |
| --- | --- | --- | --- | --- |
| relay, 1 payment a second | 43 | 83 | 376 | 1,040 |
| relay, 10 | 414 | 495 | 3,376 | 4,868 |
| hub, 1 | 46 | 85 | 416 | 1,084 |
| hub, 10 | 411 | 493 | 3,352 | 4,900 |
