# Two routes had no method in the bindings

**Found by:** a code review.

**Symptom:** An app could not call `get_metrics` or `render_qr_code`, although the manual gives each route a method.

**Cause:** The bindings export the operations with a JSON answer. The QR encoder was in the daemon, which they do not link.

**Fix:** Both are methods, and the encoder is in the runtime.

**Test:** `every_route_is_a_method_of_the_bindings` in `tests/wallet/embedding.rs` compares the Python class with `/openapi.json`.

**Cost:** The library includes the encoder.
