# A Python program that exited without `stop` could abort

**Found by:** a tester of the operator's tools.

**Symptom:** SIGABRT in about a third of the runs in which frames flowed at the exit.

**Cause:** The node's thread called the radio while the interpreter finalized. CPython ended the thread, and that unwound through Rust
frames.

**Fix:** `generate` appends a hook to the module, which stops all started wallets in `atexit`. A forked process forgets them.

**Rejected:** Asking programs to call `stop` does not cover an uncaught exception.

**Test:** `embedding_program_exits_cleanly_without_a_stop` in `tests/wallet/start_and_stop.rs`.

**Cost:** The exit waits for a running commit.
