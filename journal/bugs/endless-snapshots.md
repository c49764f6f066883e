# A replica on a slow link got snapshots for ever

**Found by** a tester of the ledger's tools.

**Symptom.** At 52 requests a second and 300 kB/s, a replaced replica received one snapshot of 15 MB after another, and `status` exited with 0.

**Cause.** openraft purged the entries after a snapshot during its transfer. The role `follower` needed only the floor and a heartbeat.

**Fix.** The replica purges its log itself. A leader keeps what a member that has answered within 60 s still needs, up to 256 MiB. A follower that lacks an entry which was committed 3 s ago is `catching_up`.

**Rejected.** Keeping a larger fixed number of entries: it costs disk at all times, and a larger town exceeds it again.

**Cost.** Up to 256 MiB more log at the leader while a replica is behind.

**Tests.** `links::replica_follows_the_log_after_a_snapshot_that_outlasts_two_purges`, `links::follower_that_gets_heartbeats_but_no_entries_is_catching_up`.
