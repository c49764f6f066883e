# Usage errors ignored `--json`

**Found by:** a tester of the page and the command line.

**Symptom:** A wallet command with `--json` and an invalid argument printed no JSON.

**Cause:** The argument parser exited by itself.

**Fix:** Its error is printed as `invalid_request`. The exit code stays 2.

**Test:** `usage_error_is_printed_as_json` in `tests/wallet/command_input.rs`.

**Cost:** None.
