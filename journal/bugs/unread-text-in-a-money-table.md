# A list in cents was paid a hundredfold, and columns were dropped silently

**Found by** a tester of the clients and a tester of the town's tools.

**Symptom.** A list with `Amounts in cents` as a further header cell paid 125.00 for 1.25, and `--json` printed no warning. A roster with the header `Private?` opened public channels.
`town plan` dropped an untitled column of addresses, so that new wallets would have got the money.

**Cause.** Text that the reader does not understand was at most a warning. The roster's reader discarded that, `--json` suppressed it, and an untitled column was not in it. Three columns of a roster counted as mere labels.

**Fix.** The reader returns all unread text, untitled columns included. `pay-all` and `town plan` refuse a file that has any, unless `--total` matches; the refusal does not print the sum.
`ledger setup` always needed a total, and now warns, as the readers of past purchases do. Every column of a roster counts for the check for misspellings, and a plan refuses an address outside its column.
Warnings go to standard error also with `--json`, and a dry run has them in `warnings`.

**Rejected.** More words: no list holds every language. The existing list stays, since it also stops a total that was summed in the same wrong unit. Requiring `--total` always would burden files that have no doubt.

**Cost.** A list with a title or a further column needs `--total`. A roster with a further column needs all ten known ones, which may be empty.

**Tests.** `tests/wallet/cli/agency/control_total.rs` and `tests/wallet/ledger/roster_columns.rs`.
