# An old `tokens.toml` made revoked tokens valid again

**Symptom.** After the node's directory was restored from a backup, a scoped token that had been revoked since worked again.

**Cause.** The file was the only record of the revocation, and an old copy equalled a current one.

**Fix.** The file states its own inode number and birth time. Each edit writes a new file, so no copy matches, and neither do old bytes that overwrite the current file. A copy holds no valid token, and `token` says so.

**Cost.** After a restore, or a move to another file system, each till needs a new link. A disk image keeps both values, and stays a [limit](../../docs/promises.md#inside-the-guarantee).
Without birth times, a copy that gets the old inode number is not detected.

| rejected | why |
| --- | --- |
| A list of revocations in the store | A restored directory has an old store too, and `token revoke` works without a running node. |
| The channel list's copy marker | Only a new channel replaces it, so old bytes in the current file would pass. |
| A second marker file | Two files do not change atomically, so a request during an edit would be refused. |

**Tests.** `revoked_token_stays_invalid_after_an_old_token_file_is_restored` and `copied_token_file_holds_no_valid_token_until_one_is_created_again`.
