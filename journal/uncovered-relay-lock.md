# Open: a relay's settled lock is not covered

**Found by** the fault search, in one of the 20,000 seeds from 95000000 at 46c39fa.

**Symptom.** `meshpay sim --fuzz --seed 95006048 --seed-count 1` violates `RelayCovered` for a lock of 58 cents. The town has empty and stale disks, and one dishonest node.

**Cause.** Not traced. The seed fails at dae7faa too. It passes at a627776 and 2d87642, but injects other faults there, so that does not show a regression.

It has no directed test yet.
