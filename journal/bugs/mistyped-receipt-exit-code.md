# A mistyped receipt had the wrong exit code

**Found by:** a tester of the page and the command line.

**Symptom:** `receipt verify` exited with 1 for a receipt with a changed character. The manual says 3.

**Cause:** A parse error took the path of ordinary errors.

**Fix:** It is a verdict, with `is_valid: false`, its cause and exit code 3.

**Test:** The truncated receipt in `tests/wallet/commands.rs`, for which the test expected 1.

**Cost:** None.
