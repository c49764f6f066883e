# Journal

The journal records how meshpay came to be as it is, with the attempts that failed. An entry describes the code of its day, so names and
rules may have changed since; the [documents](../README.md#documentation) describe the present.

| directory | one entry for each |
| --- | --- |
| [decisions](decisions/README.md) | design decision: the problem, every option with its numbers, and the choice |
| [bugs](bugs/README.md) | traced bug: who found it, its cause, and its fix or why it has none |
| [measurements](measurements/README.md) | larger experiment, with its method and the worse runs too |

Good entries to start with:

- [No clock refunds a lock](decisions/no-clock-refunds.md), the choice that shapes the whole protocol.
- [Model checks that run the real code](decisions/model-checks.md) and [the fault search](decisions/fault-search.md).
- [Finding channel paths without a global map](decisions/route-discovery.md).
- [Where the wallet reserves money](decisions/reservation-policy.md).
- [Losses without a surviving copy](bugs/losses-without-a-surviving-copy.md), on what no design can prevent.

Older entries say *visit* for a ledger sync, *replica* for a mesh bundle or a channel's copy, and *witness file* for a copy marker.
After you add an entry, run `lab/scripts/index_journal.py`.
