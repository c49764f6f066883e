# Repeats of disconnected clients filled the request table

**Found by:** a tester of the clients and connectors.

**Symptom:** After 16,384 abandoned repeats of a pending payment, every route answered 429 until the payment ended, its cancellation too.

**Cause:** A request kept its slot until its answer, even without a client.

**Fix:** At the limit, the event loop drops the requests whose receiver is closed, and the node drops their waiters. The payments go on.

**Rejected:** Waiting in steps of 10 s still fills the table at the default request rate, and a later step could report `unavailable` for a
payment that has started.

**Test:** `abandoned_repeats_do_not_count_toward_the_limit_of_open_requests` in `tests/wallet/stalls.rs`.

**Cost:** At the limit, each request scans the table.
