# Kiosks kept a wrong map after a neighbor's reboot

**Found by:** the set-up of a wallet test, which restarts two adjacent kiosks of a chain of five, and failed in 2 of about 30 runs under load.

**Symptom:** Payments across the rebooted kiosks failed with `no_route` or a timeout, for one to five minutes.

**Cause:** Two races in the flooding of records. A trace of each kiosk's records and summaries showed them. Neither involves idle phones or a stored map.

1. A rebooted kiosk received a flooded record of a distant kiosk before the records of the path to it. It then answered a new neighbor's summary,
   and left that record out as unreachable. Only the next summary, after five minutes, supplied it. This failed the wallet test.
2. A rebooted kiosk counts its records from 1 again. If it reached the sequence number of its old record before a neighbor had returned that,
   the neighbor took the two for the same. It kept the old record, and for 60 s the old vicinity record, which lacked an edge.

**Fix:** (1) A record that arrived within 10 s answers a summary, reachable or not. (2) Of two records with one sequence number, the higher boot number wins,
and the sender of the loser gets the winner. A record of another boot removes the vicinity record.

| measurement | no fix | fix 2 | both |
| --- | --- | --- | --- |
| the chain on a virtual clock, 1,200 random timings: channels resumed after over 6 s | 58 | 0 | 0 |
| the test's set-up on real processes, 8 at once: failures | not run | 2 of 115 | 0 of 438 |

**Wrong guess:** We took the second race, which the virtual clock showed first, for the cause. The real processes still failed.

**Rejected:** Sharing every unreachable record, since rebooted kiosks would keep a removed kiosk in the maps. A random first sequence number, since a stored map has the same collision.

**Open:** The first race remains if the path's records are over 10 s late. The next summary repairs that.

**Tests:** `record_that_overtakes_those_of_its_path_reaches_a_new_neighbor` and `record_of_a_rebooted_kiosk_replaces_one_with_the_same_sequence_number` in `crates/mesh/tests/mesh/recovery.rs`.
