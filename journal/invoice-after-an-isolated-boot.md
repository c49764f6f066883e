# An invoice waits for a closed channel after a boot without its peer

**Found by** a tester of recent fixes, on real processes. **Open.** No fix was tested.

**Cause, by reading.** Each boot deletes `SupersededBoot`, and only a close notice in that boot writes it back.

**Proposed fix.** Delete the record only when the channel resumes or its outcome is known.

**Test.** `invoice_is_final_after_a_boot_without_the_peer_of_a_closed_channel` in `tests/wallet/known_issues/invoices.rs` passes only while the bug exists. It tries up to 20 networks: the bug showed in 20 of 28, and more boots of the same network changed nothing. The cause of that difference is unknown.
