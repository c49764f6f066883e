# One refund after many equal sales stalled the node

**Found by** a tester of the clients, on real processes. After 60,000 equal payments of one payer and one payment back, a read of the history blocked the node for 3.4 s, and its memory rose from 39 to 329 MiB, at every boot.

**Cause.** The index derived and stored the 32 refund ids of release 0.2 for each of those sales.

**Fix.** Release 0.2 cannot have refunded a later sale, so only a sale whose terms have no blinding gets those ids. Any other gets its series alone.
The tester's script then showed a longest stall of 0.18 s and 12 MiB more, on a loaded machine.

**Test.** `only_a_sale_of_version_2_gets_the_refund_ids_of_that_release` in `history_index.rs`. It is a unit test, since the tester's script takes over two minutes.

**Cost.** None. Equal sales under 0.1 or 0.2 still take 32 ids each.
