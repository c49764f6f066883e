# A dry run counted rows twice

**Found by** a tester of the wallet: after a kiosk stalled for 1.5 s, a dry run of a funded batch said "you have 0.00".

**Cause.** A quote's search lives until the node polls its result. The reply to a repeated probe completed it again, and added its load to the batch a second time.

**Fix.** A search that has given its quote does nothing more.

**Test.** `quotes.rs` of the router's tests.
