# A paused node paid a request after its timeout

**Found by:** a review of the documented limits.

**Symptom:** An API request without `sent_at_ms` reached a stopped process. The node paid it when it ran again, after the client's timeout.

**Cause:** The timeout counted from when the node read the request.

**Fix:** The API's socket has `SO_TIMESTAMPNS`, and `sent_at_ms` defaults to the kernel's time of the request's last bytes. That also
covers a connection that the node has not accepted yet. Such a request is refused as `expired`, with no effect.

**Rejected:** Dating a request to when the node last ran: that refuses one sent just after a suspend. `TCP_INFO`: it needs unsafe code.

**Test:** `tests/wallet/deadlines.rs`.

**Cost:** The kernel timestamps received packets; not measured. A request with the shortest timeout is refused if it waits over
100 ms for the node, as it is with `sent_at_ms`.

**What remains:** Only Linux and Android give the timestamp. Time before the kernel has the request, as in a tunnel to a frozen
virtual machine, leaves no trace: the same bytes could have been sent at the resume. That needs `sent_at_ms`.
