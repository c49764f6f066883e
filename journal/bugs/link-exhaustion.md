# One socket could take all links of a node

**Found by** a tester of the guards and limits.

**Symptom.** One UDP socket set up 1,024 links with a kiosk, or 128 with a phone, each with a new key. The node's listed channel peer then got no link and could not pay.

**Cause.** The links, the set-ups and the rate of hellos each had one limit for all sources, and went to whoever came first.

**Fix.** Near a limit, each is shared by host. A newcomer's signed hello replaces a link of the host or socket that has most. The second half of the set-ups and of the burst
is only for hosts that send at most 10 datagrams a second. A listed address has that rate whatever others send, and always gets a link.

**Rejected.** A fixed limit per IP address: a hub's peers may all be behind one NAT. Preferring certified keys: the mesh proves a credential only on a link that exists, and keys without one must be able to pay.

**What remains.** An attacker with many addresses, or one that forges them, can still exclude the neighbors that a node does not list, and end links of those that share an address.

**Cost.** At the limit of links, each beacon or hello of a newcomer costs two passes over the links. One host's burst is 1,000 datagrams instead of 2,000.

**Tests.** `socket_with_all_links_of_a_phone_does_not_exclude_its_channel_peer`, `source_with_all_links_loses_one_to_a_newcomer`, `beacons_of_one_host_starve_no_other_source`.

**Expected to fail:** `host_with_many_addresses_leaves_a_link_to_an_unlisted_neighbor`.

## Later

Beacons and hellos now carry the credential, and certified neighbors are entitled to half of the links. Absolute priority was rejected: in a crowd, it would cut off every honest phone without a credential.
The test is now `host_with_many_addresses_leaves_half_of_the_links_to_certified_neighbors`. A neighbor that is neither listed nor certified cannot be told from such a host.
