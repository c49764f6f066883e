# An invoice waits for a closed channel after a boot without its peer

**Found by** a tester of recent fixes, on real processes. **Open.** No fix was tested, and no test shows it yet.

**Cause, by reading.** Each boot deletes `SupersededBoot`, and only a close notice in that boot writes it back.

**Proposed fix.** Delete the record only when the channel resumes or its outcome is known.
