# Quotes that the payment contradicted

**An invoice that the payee refuses.** A quote judged an invoice by the payer's clock. Its echo request now names the invoice, and the payee answers with the test of a new lock.
A probe could not carry the question, because a voucher's quote sends none. An id without a record always gets the same answer, so a stranger cannot learn whether the payee
has lost history. The payer's clock decides only if the payee is silent.

**Rows that fit only one at a time.** Quotes with one `batch_id` subtract each other's parts from every hop. The router records a quote in the step that computes it, so quotes
still run in parallel. Adding up routes in the command was rejected: it would fail a row that a second route can pay.

**The payment was wrong too.** The test of a batch that needs an automatic reservation's money failed in 9 of 16 runs, after its dry run had passed. Each row saw a sufficient balance,
so neither closed the reservation. A search that ends for lack of funds now gets one more release. Counting every running search against the balance was rejected: a payment
without a route would delay all others.

**Quotes that overtake each other.** Each quote assumed the release that its batch needed at its start, but the loads of all finished quotes. A dry run of ten rows of 10.00
therefore failed with 100.00, and the batch paid. The router now keeps the release with the batch's loads. The release also omitted the reservation's unspent fee (93.96 of 93.98),
and a row that a voucher paid left that reservation's money to the other rows.

**Still open.** A funder keeps only a reservation's total fee, so beyond its own hop a quote counts the released capacity alone. Where a relay is the bottleneck, it can refuse the last few cents.
That is read from the code. One directed test, of a relay's whole deposit after a release, did not show it.
