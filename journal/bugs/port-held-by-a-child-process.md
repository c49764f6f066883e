# An embedded node could not start again on its own port

**Found by** CI on a loaded machine: `embedded_node_starts_again_on_its_home_and_port_and_serves_no_http` failed once with "Address already in use".

**Cause** (inferred). Other threads of the same program were starting processes. Each holds a copy of every descriptor until its `exec`, so the stopped node's UDP port stayed bound for a moment.
Any app that starts processes can meet this.

**Fix.** A starting node tries its port for 2 s, much as it waits for its home's lock.

**Test.** `embedded_node_waits_for_a_port_that_is_about_to_be_free`.

**Cost.** A port that is really taken is reported 2 s later.
