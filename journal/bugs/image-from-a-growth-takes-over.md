# One rolled-back replica of three took over (R4b, R5b)

**Found by** a tester of the ledger's tools.

**Symptom.** The first replica booted from an image that was taken while the other two were learners. It became the leader, and confirmed a second withdrawal of 80.00 from 100.00.

**Cause.** Its stored membership had one voter. The catch-up gave it a floor, but a floor only stopped vote requests, and a sole voter sends none.
If the others were still off, the catch-up asked nobody, since it required only voters.

**Fix.** Raft starts with elections disabled, and gets them once the log has reached the floor. The image then rejoins as a follower. A sole voter also waits for its learners,
and does not start if one of them has the longer log: it would overwrite entries which that learner has applied. Whether a replica is single now follows from the newest membership that it has heard of.
That also ends a false "from before the cluster grew" at an empty replica whose first snapshot was from the growth.

**Rejected.** Exiting, as an image from before the growth does: this image has never served alone, so its log is a prefix of the cluster's.
Followers that refuse a leader with an older membership: by then that leader has confirmed changes.

**Cost.** A single replica that restarts after a failed `set-replicas` waits until the learners answer or are excluded.
An image from before the growth still equals a single ledger, and serves without `--join` until a member connects.

**Tests.** `tests/replication/growth.rs`, which holds the growth in each phase.
