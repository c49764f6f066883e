# Open: a refused name change takes effect

**Found by** a tester of the clients.

**Symptom.** During a storage failure, `name` exited with 5, which means no effect, and the wallet had the new name afterwards.

**Cause,** by a reading of the code. The wallet writes the name's file, and then asks the stopped node for its info (`wallet/name.rs`).

**No fix was tried.** That error could become `interrupted`.

**Test.** `name_change_that_exits_with_5_has_no_effect` is expected to fail.
