# A disconnect dropped a complete request to pay

**Found by:** a tester of the API and the bindings.

**Symptom:** A client sent a request and closed its connection at once. Some of those ids were `not_found`.

**Cause:** The handler ran in the connection's future, which ends when it reads the close, before it polls the handler.

**Fix:** A request that can have an effect runs in a task of its own, for up to 2 s after the disconnect.

**Rejected:** Half-closed connections: a departed client would hold its slot for its whole wait, up to a day.

**Test:** `client_that_disconnects_after_a_complete_request_does_not_cancel_its_payment` in `tests/wallet/request_effects.rs`.

**Cost:** One task per POST or DELETE; not measured.
