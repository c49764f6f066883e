# `pay-all --out` replaced a symbolic link

**Found by** a tester of the clients.

**Symptom.** The link became a file, and its target still showed a paid row as `failed`. A pipe or a device was replaced too.

**Cause.** The new file was renamed to the path as it was given.

**Fix.** The path is resolved first. A link without a target, and anything else that is no regular file, is refused before any payment.

**Cost.** `--out /dev/null` is an error.

**Test.** `result_file_is_written_through_a_link_and_replaces_no_pipe`.
