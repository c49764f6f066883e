# `history_log` stopped a start that `--check` had passed

**Found by** a tester of the storage, and a code review.

**Symptom.** `node --check` passed a log in a missing directory, and the node then exited. With any log, a read-only file system ended the node, which should keep trying to boot.

**Cause.** The check only parsed the configuration. The log was opened once, before the loop that retries a boot.

**Fix.** The check tests access to the file or its directory. It creates nothing, since another user than the node's may run it. After an error of the device, the node opens the log at its next event.

**Tests.** `start_faults::check_refuses_a_history_log_with_which_the_node_cannot_start`, `start_faults::history_log_is_opened_once_its_file_system_is_writable`.

**Cost.** Until the log opens, it lacks events and the node warns, as after a failed write.
