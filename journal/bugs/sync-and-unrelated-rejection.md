# `channel sync` reported another action's rejection

**Found by** a code review. **Symptom.** A `channel sync` that shared its visit with a rejected `channel open` exited with 1.

**Cause.** Each request stored the index of the visit's next action, also a request that adds none.

**Fix.** Only a request with an action has an index. **Cost.** None.

**Test.** `proposals::sync_succeeds_although_another_request_of_its_visit_is_rejected`.
