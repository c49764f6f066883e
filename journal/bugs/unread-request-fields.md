# `?is_repeat=true` was ignored, and paid

**Found by:** a tester of the API and the bindings.

**Symptom:** A flag in the query of a POST had no effect and gave no error.

**Cause:** Only handlers that read a query or a body checked it.

**Fix:** One check before every handler refuses a query or a body that the route does not read. An empty object and `null` have no
field, and pass.

**Test:** `every_operation_refuses_an_unknown_field_in_its_query_or_body` in `tests/wallet/request_effects.rs`. It covers every
route of the OpenAPI document.

**Cost:** A client that sent such fields now gets 400.
