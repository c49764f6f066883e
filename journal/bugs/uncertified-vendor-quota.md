# A busy vendor without a credential failed payments

**Found by** a tester of the protocol.

**Symptom.** At 25 payments a second to a vendor that the operator had never funded, a quarter failed, and so did sales of another such vendor at the same kiosk.

**Cause.** All neighbors without a credential share 500 B/s, and are dropped beyond eight times that. The link's own meter should label a heavy sender first,
but it counts airtime, of which a UDP link has almost none. So both vendors' packets had the same label.

**Fix.** Each link is first metered against the quota that it shares. Proven channel peers of the node share a second quota, which is one certified link's share of airtime for a payment class.

**Rejected.** A quota for each channel peer: one account can fund many keys. Counting strangers by airtime: on UDP they would have no limit.

**Tests** in the mesh, with 1,000 messages of a busy phone and 40 of a quiet one, of which 824 and 33 were lost before: `busy_channel_peer_loses_no_message` and
`busy_stranger_is_limited_and_displaces_no_other`. `channel_peers_that_flood_share_one_quota` guards the limit.

**Cost.** A node's uncertified channel peers can together load the mesh like one more certified neighbor.

**Limit.** A neighbor that has no channel with such a vendor cannot tell it from a flood, and still drops its packets beyond 4 kB/s, about seven payments a second.

**Expected to fail:** `busy_stranger_loses_no_message`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).

## Later

The operator could already lift the limit: a `ledger deposit` of any amount certifies a key, and live links take the new credential. The ledger needed no change, and the deployment guide now says so.
The test is `busy_stranger_loses_no_message_once_it_has_a_credential`. Without a credential the limit stays, since it is what stops a flood.
