# One read error on `config.toml` ended the service for good

**Found by** a tester of the service files.

**Symptom.** One `EIO` or `ENFILE` gave exit code 1, which the unit does not restart.

**Cause.** Errors before the start of the log bypassed the choice of the exit code. That also held for the executor, the signal handler and the log's thread.

**Fix.** Every error of a start goes through that choice.

**Test.** `transient_read_error_on_any_file_of_the_start_gives_the_exit_code_for_a_restart`.
