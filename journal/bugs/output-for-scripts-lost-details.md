# A refusal's option could not be typed, and `--json` lost details

**Found by** a tester of the clients.

**Symptom.** A refusal printed the batch `सप्ताह 1` with an escape, and that `--after` was refused again. `pay --json` did not print its id first. With `--json`, errors lost the node's summary, and a batch's refusal was `invalid_request`.

**Cause.** Names were printed with Rust's debug format. The id was a note, which `--json` suppresses. The command built a new error from the code and the text.

**Fix.** Names are quoted as a shell reads them. The id goes to standard error in both modes, so standard output stays one JSON value. The node's error keeps its summary.

**Cost.** With `--json`, a batch's refusal has the code `conflict`, as in the API.

**Tests.** `refusal_names_a_batch_as_it_must_be_typed`, `json_payment_prints_its_id_before_it_ends` and `json_refusal_has_the_code_and_the_summary_of_the_api`.
