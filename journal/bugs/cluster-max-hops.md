# `cluster run` refused `max_hops` above 12

**Found by** a tester of the mesh. `sim` ran a scenario with `max_hops = 13`, which the manual counts as 12. `cluster run` exited with an error about a
generated `config.toml`.

**Cause.** The node clamped the value at boot, but a cluster first writes it to a configuration file, whose validation refuses it.

**Fix.** `build_node_config`, which both runners use, clamps it. Accepting 13 in `config.toml` was rejected: a person who writes it there should be told.

**Test.** `max_hops_above_the_limit_counts_as_the_limit` in `tests/cluster`. **Cost.** None.
