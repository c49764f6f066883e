# A refused name change took effect

**Found by** a tester of the clients.

**Symptom.** During a storage failure, `name` exited with 5, which means no effect, and the wallet had the new name afterwards.

**Cause.** The wallet writes the name's file, and then asks the stopped node for its info (`wallet/name.rs`). It returned that request's error.

**Fix.** An error after the write is `interrupted`, exit code 4, and says that the name is changed. Asking the node before the write would leave a race.

**Cost.** None.

**Test.** `name_change_during_a_storage_failure_exits_with_4`.
