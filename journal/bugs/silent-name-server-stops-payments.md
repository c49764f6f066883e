# A silent name server stopped payments, stops and elections

**Found by:** a tester who read the bug reports of the libraries that meshpay uses.

**Symptom:** With `ledger` set to three host names and a router without an uplink, a payment with a timeout of 5 s failed after 17 s. A gateway relayed nothing
for up to 105 s, and a stop took 20 s. Replicas with host names elected no leader while the first of two name servers was down. A name whose first address was silent was never reached.

**Cause:** The ledger's client and the replicas gave the name to tokio's `TcpStream::connect`. That calls `getaddrinfo` on the blocking pool, where it cannot be cancelled.
A node has three such threads and runs its commits on them, and the runtime waits for them at a stop. Each connection looked the name up again, inside its own timeout,
and tried the addresses one after another.

**Fix:** `meshpay_platform::resolver` is the only place that looks a name up, for neighbors, syncs, commands and replicas.

- A lookup has a detached thread, and a name has at most one at a time. It outlives a caller that times out, so the next call has its result.
- A name keeps its last addresses. A call starts with those, and adds the addresses of a new lookup as it ends, so a moved ledger costs no failed call.
- One failover loop tries every address, at most eight at a time, from the one that answered last. A node now keeps its client between syncs, which remembers that replica.
- A replica looks all members up every 10 s. A follower calls no other follower before an election, so it would otherwise first need their names during the outage.

**Rejected:** A larger pool leaves the stop and the elections as they were. A thread only for commits is not needed once no task on the pool waits for the network: the other two
are the address book's read and edit. A DNS library would bypass `nsswitch.conf`, mDNS and the resolvers of phones.

**Cost:** One short thread for each lookup. Three queries in 10 s from each of three replicas. A request whose known addresses all fail still waits for the running lookup, as before.

**What remains:** The addresses are not stored, so a process that starts while every name server is silent reaches no name until one answers. Its payments do not wait for that.

**Tests:** `tests/wallet/ledger/host_names.rs`, `tests/replication/host_names.rs` and the unit tests of the resolver. The first two replace `getaddrinfo` with a mock.
