# Open: some requests start after their timeout at a paused node

**Found by** a tester of the fix for paused nodes.

| request | cause |
| --- | --- |
| `pay --all`, `refund` | The command sets `sent_at_ms` only after its first queries, which wait out the pause. |
| `reservation open` | The request has no `sent_at_ms`, and its handler ignores the arrival time. |
| One without `sent_at_ms` whose client sends a FIN and then a reset | The FIN overwrites the arrival time, and the reset removes the socket's statistics. |

No fix was attempted.

**Expected to fail:** `deadlines::paused_node_pays_no_command_with_all_after_its_timeout`. The other cases have no test.
