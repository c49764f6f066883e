# `sim` and `cluster run` disagreed beyond a node's limits

**Found by** a tester of the mesh. A payment with `timeout_s` above 86,400 was `saved` in `sim` and `failed` in a cluster. Only `sim` ran a `rate_ppm` above 1,000,000.

**Cause.** Only the simulator's client cut the timeout to a day, and only a configuration file had a limit on the rate.

**Fix.** The cluster's clients cut timeouts and invoice lifetimes too. Both runners refuse the rate: cutting it would change the scenario's fees, and no real relay can charge it.

**Tests.** `timeout_above_a_day_counts_as_a_day` in `tests/cluster`, `fee_rate_with_which_no_real_node_starts_is_refused` in `tests/sim.rs`.

**Cost.** `sim` no longer runs fees above 100%.
