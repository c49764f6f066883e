# `status` denied a payment that the wallet had received

**Found by:** a tester of the wallet's commands.

**Symptom:** A vendor checked the id that a customer showed, and got "no payment has id".

**Cause:** It searched only the sent payments.

**Fix:** Without a sent payment of that id, it shows the received ones. With `--json` they are history entries under `received`,
so no script takes them for a `saved` payment of its own.

**Rejected:** Answering so at `GET /v1/payments/{id}`, where a payer learns whether its own id is unused.

**Test:** `status_shows_a_received_payment` in `tests/wallet/books.rs`.

**Cost:** None.
