# A worker that was killed while its nodes started ended the run

**Found by** a tester of the operator's tools.

**Symptom.** `cluster run` exited at once with "EOF while parsing a value", although the worker was back a second later.

**Cause.** `Prepare` was sent only once, and a closed connection was read as an empty answer. A worker also forgets its assignment if it restarts before `Start`.

**Fix.** The coordinator repeats `Prepare` for 5 minutes from its first failure, and again if a worker has no assignment when it gets the addresses or the clock. A prepared worker confirms an equal assignment. The error names the closed connection.

**Rejected.** The timeout of the other requests: starting thousands of nodes may take longer.

**Tests.** `worker_that_is_killed_before_the_start_is_prepared_again`, `worker_that_restarts_just_before_its_clock_arrives_is_prepared_again`.
