# A batch reports no route to running recipients

**Found by** a tester who paid the 300 addresses of `ledger setup` 5 s after the town had started: 16 to 32 rows failed with `no_route`.

**Wrong guesses.** The kiosks' limit of 50 queries a second, and the eviction of overlays among many searches. With the same town on the virtual clock, 300 payments at once all succeeded, and
32 at a time lost two rows in a town that was 10 s old and none in one that was 70 s old. So the cause was the town's age, not the load.

**Cause.** Those addresses have no hints, so only the payee can name its channels; every other responder sees it concealed. A kiosk publishes four locations a second, so the first query can
precede the payee's publication. The mesh then holds the payee unreachable for 15 s, and the search left unreachable nodes out of its rounds. It gave up after half of its 30 s, just as the
mesh would have forgotten.

**Fix.** While no known edge names the payee, every round asks it, whatever the mesh estimates. While it is also unreachable, the search runs to its deadline.
In that town, 3, 6 and 10 s after its start, 6, 5 and 2 rows failed before the fix and none after it. The tester's script depends on timing, and passed before the fix too on a loaded machine.

The first version also changed the reason to `timeout`. A simulator test expects `no_route` for an absent node without channels, which the payer cannot tell from an absent node with some. No path is known in either case, so the reason stays.

**Test:** `search_asks_its_payee_until_the_timeout` in `crates/routing/tests/routing/bare_addresses.rs`. A first test on four whole nodes passed without the fix,
since in so small a network the payer's table names every node.
