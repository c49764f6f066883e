# Clients sent the token to whoever had the node's port

**Found by:** a tester of the clients and connectors.

**Symptom:** A listener on the port of a stopped node received the bearer token from the open page's polls, and from any command while the
home was locked beside a stale `api.address`. Both clients also believed its answers.

**Cause:** The clients took an address as proof of the server's identity.

**Fix:** They sign each request with an HMAC of the token, over the address, a nonce of the node's process and the request. The node's
answer has a MAC of that signature. The page keeps the token only as a non-extractable WebCrypto key. `meshpay wallet` prints a link only to
a proven node. Bearer tokens still work for other programs.

**Rejected:** A lock on `api.address` leaves a race between the check and the connection, and a Unix socket does not serve a browser. A
session token after a challenge is still a spending secret: a successor can keep a connection open, free the port and relay the challenge to
the restarted node. A key only in the page's memory needs a new link after each reload.

**Test:** `tests/wallet/port_successor.rs`.

**Cost:** One more round trip for each command and after each restart. The page works only at the node's own IP and port, so not as
`localhost` or through another forwarded port.

**Open:** A page that the user loads while the successor has the port is the successor's code in the wallet's origin. It can read a link's
fragment, or sign with the stored key once the node is back (`tests/wallet/known_issues/page.rs`). No script of ours runs then, and a
browser authenticates an origin only by a trusted TLS certificate, which a node lacks. A random `*.localhost` name for each process would
break the page at every restart. For the same reason a kept connection can relay the page's own requests and alter the answers' bodies.

**Later.** The owner's page now has [a new origin in each process](page-of-a-port-successor.md).
