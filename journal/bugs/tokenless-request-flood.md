# Requests without the token stalled the node

**Found by:** a tester of the clients and connectors.

**Symptom:** With 32 connections that pipelined `GET /openapi.json`, payments with a timeout of 3 s failed.

**Cause:** Each request built the document on the node's only thread, and no limit covered requests without the token.

**Fix:** The document is serialized once. After its first request, an unauthenticated connection waits in a shared queue that passes one
request a millisecond. That also covers the page's files, 401 and 404.

**Rejected:** Answering 429 costs as much as serving a file, and would let a flood keep the page from loading.

**Test:** `payment_is_saved_during_a_flood_of_requests_without_the_token` and `requests_without_the_token_take_a_millisecond_each` in `tests/wallet/stalls.rs`.

**Cost:** A node that has served the document keeps it in memory. During a flood the page's files load slowly.
