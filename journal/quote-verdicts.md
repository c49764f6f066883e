# Quotes that the payment contradicted

**An invoice that the payee refuses.** A quote judged an invoice by the payer's clock. Its echo request now names the invoice, and the payee answers with the test of a new lock.
A probe could not carry the question, because a voucher's quote sends none. An id without a record always gets the same answer, so a stranger cannot learn whether the payee
has lost history. The payer's clock decides only if the payee is silent.

**Rows that fit only one at a time.** Quotes with one `batch_id` subtract each other's parts from every hop. The router records a quote in the step that computes it, so quotes
still run in parallel. Adding up routes in the command was rejected: it would fail a row that a second route can pay.

**The payment was wrong too.** The test of a batch that needs an automatic reservation's money failed in 9 of 16 runs, after its dry run had passed. Each row saw a sufficient balance,
so neither closed the reservation. A search that ends for lack of funds now gets one more release. Counting every running search against the balance was rejected: a payment
without a route would delay all others.

**Still open.** The releasable amount omits the fee that a closed reservation returns, so a quote can refuse the last few cents.
