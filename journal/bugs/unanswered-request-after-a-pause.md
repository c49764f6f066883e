# A paused node closed a connection without reading its request

**Found by:** `deadlines::paused_node_pays_no_request_without_sent_at_ms_after_its_timeout`, which failed in 2 of 6 runs. It is also the test.

**Symptom:** A request on a connection that was accepted before a pause of over 10 s got no answer. It had no effect.

**Cause:** At the resume, the header timeout expired before the runtime had seen that the socket was readable.

**Fix:** The reader tries the socket also without a readiness event. **Rejected:** A longer timeout, which a longer pause would exceed.

**Cost:** One more system call for each poll of an idle API connection; not measured.
