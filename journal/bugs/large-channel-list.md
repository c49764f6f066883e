# A channel list of over 64 MiB was written, and then refused

**Found by:** a code review.

**Symptom:** By reading, every later boot would fail.

**Cause:** Reads had a limit that writes lacked.

**Fix:** A channel list in a regular file is read whole. Text files, pipes and devices keep the limit.

**Rejected:** Refusing the write would stop the node just the same.

**Test:** `channel_list_of_over_64_mib_is_read_back` in `tests/wallet/start_and_stop.rs`.

**Cost:** A large file that is given as a list by mistake is read before it is refused.
