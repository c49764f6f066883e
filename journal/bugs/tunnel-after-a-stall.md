# A reservation's message was not repeated when its internet link returned

**Found by** the author of a test, who swapped the sizes of its two reservations. Release 0.3 passed that sequence; why it did was not traced.

**Symptom.** The vendor had neither the commit nor the close of a reservation after 90 s, although every link of its path was up.

**Cause.** The payer's internet link was not usable when it sent them, after a sudden delay. They were left to the mesh, with the timeout of a carried message, which is minutes.
A link that returns hastens only the messages for that neighbor, and the mesh never reports the far end of a tunnel as reachable.

**Fix.** An internet link that becomes usable repeats the unanswered messages for the other end of each reservation whose tunnel starts on it.

**Rejected.** Bringing their timers forward: the test still failed, probably because the next failure to deliver puts them off again.
Short timeouts for every message of a reservation, since each repeat is also replicated over the radio.

**Limit.** An end does not see the links further along the path, so a message that is lost there still waits for its timeout.
After 20 s without the second hop's link, a close was not repeated within 15 s of its return: `close_request_is_repeated_when_the_internet_link_of_a_later_hop_returns` is expected to fail.
A fix needs a queue at the relay or a new message to the ends, and was not tried.

**Cost.** One pass over the node's reservations when an internet link becomes usable.

**Test.** `tests/wallet/tunnel.rs`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).

## Later

A relay now keeps the newest packet of each tunnel. If the mesh reports no route to the next hop within 30 s, the relay sends it again when that hop returns, for up to an hour.
Repeating every kept packet would have doubled a preparation's traffic after each reconnection. The test passes, on a virtual clock. A relay that reboots still loses these packets.
