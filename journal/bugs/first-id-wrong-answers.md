# `pay --first` denied a saved payment, and paid after its timeout

**Found by:** a tester of the clients' fixes.

**Symptoms:** An unchanged rerun of a saved `pay --id ID --first` on a rolled-back disk image answered "Nothing was paid".
At a node that was paused for 7.5 s, the command paid despite `--timeout 4`.

**Cause:** A [fix](first-id-after-reboot.md) first asked the node for its history with the payee, and set `is_first` if that was complete. The answer covers
only the channels that the disk knows, and the wait for it came before `sent_at_ms` was set.

**Fix:** That request is gone. **Rejected:** Requiring the ledger's answer too: with it, the payment fails at once anyway.

**Tests:** `disk_images::image_does_not_fail_an_unchanged_rerun_of_a_first_request`, `deadlines::paused_node_pays_no_command_with_first_after_its_timeout`.

**Cost:** The milder bug, an undecided answer, is open again.
