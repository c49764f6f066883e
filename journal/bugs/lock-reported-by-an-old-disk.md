# The checker misdated a lock that only an old disk reported

Found by the fault search, in seed 555000050 of 79fe7d01: a lock "was signed, but entered neither end's state" (promise 5).

1. At 306.29 s, node 2 stored a list with the lock, on version 21. It lost its disk before it sent or reported the list.
2. From the empty disk it resumed at version 21 and signed a fence, which made version 22. That voided the list (S5).
3. At 341.9 s it booted from a copy of the lost disk. Loading reported the lock as signed, for the first time.
4. The resume adopted version 22, and the payment failed. Both balances were right.

The node was right. The checker lets a signed lock vanish if its offerer loses its disk afterwards, and took the first report as the time of signing. That was after both losses.

Now it also accepts a lock if the offerer had completed the list's version before that report, and lost its disk between reaching that version and completing it. A lock that vanishes with the disk
intact during that interval, or from a version that is still open, remains a violation. `lock_that_an_old_disk_reports_first_is_void_only_if_its_disk_was_lost` has the three cases.
