# Replicas that all got new addresses never served again

**Found by** a tester of host names.

**Symptom.** All three stayed in `catching_up`, and `set-replicas` found no leader.

**Cause.** The addresses are in the membership, which only a leader changes, and an election needs the addresses.

**Fix.** Without a leader, `set-replicas` asks each listed address for its id, and tells all of them the result. They use it for 60 s, elect a leader, and the command stores the addresses.
A wrong address is harmless, since each connection names the replica that it expects.

**Cost.** None measured. **Test.** `links::replicas_that_have_all_moved_serve_after_set_replicas`.
