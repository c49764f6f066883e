# A paused node paid late if its client had closed the connection

**Found by:** a tester of the clients' fixes.

**Symptom:** A client sent a request with a timeout of 4 s and no `sent_at_ms` to a stopped process, and closed the socket after 7 s. The node then paid it.

**Cause:** Linux merges a FIN into the unread bytes, which take its timestamp. So the [arrival time](paused-node-pays-late.md) was that of the close.

**Fix:** If the end of the stream follows the bytes that were read, the node gets `tcpi_last_data_recv` from `sock_diag`, and uses the earlier time. A FIN does not change that field.

**Rejected:** `getsockopt(TCP_INFO)` needs unsafe code. Dating such a request to the start of the pause would drop a timely one whose client does not wait for the answer.

**Test:** `deadlines::close_of_a_connection_does_not_restart_the_timeout_at_a_paused_node`.

**Cost:** One more system call for each read of an API connection; not measured.

**What remained**, from reading and not reproduced: The field counts from a pipelined later request, omits time in suspend, and is out of reach where
netlink is forbidden, as for Android apps. A [later fix](late-start-after-a-pause.md) covers those cases.
