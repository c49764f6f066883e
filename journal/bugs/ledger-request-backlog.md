# Large visits starved the ledger's other requests

**Found by** a tester of the security guards.

**Symptom.** A key without an account repeated a visit with 16,384 invalid signatures on 56 connections, and `ledger audit` timed out after 30 s.

**Cause.** The one worker took requests in the order of arrival, and held all responses of a batch however long it ran.

**Fix.** Requests wait in one queue for each power of two of their size, and the queues share the worker's time equally. A batch is committed and answered after 250 ms of work.
A request still waits for the running one, and for earlier ones of its own size class; a client's timeout also grows with that size.

**Rejected.** A limit for keys without an account: an account of 0.01 evades it. Ending a visit at an invalid signature: valid ones cost as much. Strict priority for small requests: they could starve a large dispute.

**Cost.** Under a backlog, up to four more commits a second.

**Test.** `rejected_actions::small_request_is_served_before_a_backlog_of_large_visits`, which checks the order of the responses.

**Still open.** Another node's visit of the same size waited for all 48 visits of a backlog: `visit_is_served_before_another_nodes_backlog_of_its_size` is expected to fail.
Queues by key were not tried, since keys are free; nor were queues by source address, since a town's nodes can share one.

**Fixed later.** Each key that the operator has funded has its own queues, and all other keys share one set, so free keys gain nothing. The signature is verified before the request is queued,
since a flood could otherwise name its victim. The test above is an ordinary one now. See [ledger-replication](../decisions/ledger-replication.md).
