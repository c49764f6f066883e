# Upgraded commands blamed the Bearer header

**Found by** a tester of the signed requests. Against a node of 0.3 that was still running, every command printed that node's complaint about a missing Bearer header.

**Cause.** The client passed on a 401 without a nonce as the node's own error.

**Fix.** It advises a restart of the node, and exits with 5.

**Test.** `command_advises_a_restart_of_a_node_that_takes_no_signed_requests`.
