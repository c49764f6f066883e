# `set-replicas` stopped the ledger, or left a replica empty

**Found by** a tester of the replication.

- With two of five replicas dead, a list of the leader and those two was accepted. The change needs a majority of the new voters, so the ledger stopped, and no later change could commit.
  Only new replicas had to answer. Now most of the listed ones must serve or be new (R8c). Test: `operation::replicas_of_which_a_majority_is_dead_are_refused`.
- A new machine at the address of an excluded replica got that replica's id, which nobody connects to. The command succeeded, and the replica stayed empty.
  It now gets a new id. Test: `faults::new_replica_at_the_address_of_an_excluded_one_gets_a_new_id`.
- With a moved leader's old and new address in `--ledger`, the command found no leader: the old address matched the member first.
  A replica's own id now comes first. Test: `operation::status_finds_a_moved_replica_beside_its_old_address`.
- A new replica with a leftover `--exclude-replica 1` refused the leader of a restored backup, whose id is 1, and the command did not name that cause.
  Each replica now reports its exclusions, and a list in which one excludes another is refused. Test: `operation::replica_that_excludes_a_listed_one_is_refused`.
