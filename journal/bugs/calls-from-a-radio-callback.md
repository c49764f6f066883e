# A call from a radio callback deadlocked or panicked the node

**Found by** a tester of the clients, and a code review.

**Symptom.** `report_device_status` in `Radio.stop_scanning` never returned, and neither did any later call. `stop` in a callback panicked.

**Cause.** A callback runs on the node's thread. The first call waited for that thread, and the second joined it. The guide allowed the first by its name, and the second "at any moment".

**Fix.** A call that waits for the node is refused on its thread, before it has any effect. `stop` there only begins the stop, and takes no lock that another stopping thread may hold.
Letting `report_device_status` return at once would have changed its result for every app.

**Test.** `radio_callback_can_stop_the_node_and_cannot_wait_for_it`.
