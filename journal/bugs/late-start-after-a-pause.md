# Some requests started after their timeout at a paused node

**Found by** a tester of the fix for paused nodes.

| request | cause | fix |
| --- | --- | --- |
| `pay --all`, `refund` | `sent_at_ms` was set after the first queries, which wait out the pause. | It is the command's start. |
| The second request of `--first` or `--force`, and one after the payee's list of ids | It got a new timeout. | All requests of one payment share `sent_at_ms`. |
| A reservation, by command, page or API | It had no `sent_at_ms`, and its handler ignored the arrival time. | It is dated like a payment. |
| One without `sent_at_ms` that is followed by a FIN and a reset, or by a pipelined request | The later segment overwrites the kernel's timestamp. | A heartbeat finds pauses of 500 ms or more. Bytes in one whose timestamp may be overwritten date from its start. |

The last fix also covers a FIN after a suspend, or where `sock_diag` is forbidden. Only a unit test shows those two.

**Not changed:** `pay-all` has no deadline of its own. The timeout of each row counts from that row's start.

**Rejected:** Refusing every pipelined or reset request, which would break clients of 0.3 at a node that runs. Adding the quote's time limit to the timeout of `--all`, which would let a pause of that length pass.

**Tests:** in `tests/wallet/deadlines.rs`, `paused_node_pays_no_command_with_all_after_its_timeout`, `paused_node_starts_no_refund_or_reservation_after_its_timeout` and `later_segment_does_not_restart_the_timeout_at_a_paused_node`.

**Cost:** The quote of `--all` counts against the timeout. Its search therefore [ends in time](short-timeout-of-pay-all.md). Up to 500 ms of queries are not counted if less than the node's minimum of 1 s
would remain, so that `--timeout 1` stays usable. `refund --force` waits for the history's verification for at most half of its timeout.
A request without `sent_at_ms` that arrives during a pause and is not read in one piece, such as a chunked one, can be refused although it is recent. The API wakes four times a second.
