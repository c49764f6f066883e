# A paused node paid a batch long after its client had left

**Found by** a tester of the clients, and a code review for the other routes.

**Symptom.** A client sent `POST /v1/batches` to a stopped process, and closed the connection. The node paid every row 10 s later. With a line end after the body, it never noticed the close.

**Cause.** The 2 s that a handler runs on began when hyper noticed the close. Only payments and reservations were dated by their arrival.

**Fix.** A batch asks the kernel before each of its steps whether the client has closed the connection, and then ends. The handlers that move money without a deadline drop a request that is over 2 s old if its client has left:
those that open, accept, refill and close a channel, close a reservation, prepare, turn automatic reservations on or off, and join a town.

**Rejected.** Dropping every late request would fail a client that still waits. A check for all routes would drop a cancellation, and a payment within its deadline.

**Cost.** One `poll` for each wake of a batch. A batch whose client closes at once no longer pays for 2 s. Outside Linux, a close behind unread bytes may stay unseen.

**Tests.** `tests/wallet/api/abandoned_requests.rs`.
