# Limits are not bugs

**Problem.** The README listed 50 known issues in 1,848 words. Each round of fixes spent time on items that no fix can remove, and a reader could not tell those from the rest.

**Decision.** An item is a limit only if two histories give the deciding party equal inputs and need different answers. Five such arguments cover about 30 items. Each was read against the
journal entries of the items that seemed least obvious, and now stands in [the promises](../../docs/promises.md#limits) with its items. Their expected-to-fail tests stay, so that a limit cannot change unnoticed.

| argument | items |
| --- | --- |
| No copy survives | lost disks at both ends; a lost disk and a liar; a lock between two restored lists |
| An image equals a reboot | `recovering` and `checking` after a restart; an invoice on a later channel |
| An absent party may return or not | the 30 days; locks in path order; frozen funds |
| An earlier release stored too little | six cases of formats 1 to 4 |
| A second process equals one out of range | two processes with one key |

**Changed from the study.**

- [A failed id that pays on a backup](../bugs/failed-id-after-disk-loss.md) was filed under images. No party ever sees that difference, so no wait helps, and it belongs to the lost copies.
- [The freeze after a downtime](../bugs/freeze-after-a-downtime.md) is a limit, but the wallet's message named a fixed date, which was a wrong answer. It now counts the days on which the ledger runs.
- The fee that two colluding relays take has a fix, a secret for each hop, so it stays a known issue.
- A single replica that is rolled back with its operator's directory is new among the limits. It is the rest of a known issue, and lies inside the earlier exclusion of a ledger that loses its database.

**A weak point.** The argument for [an expired invoice after two lost disks](../bugs/expired-after-both-ends-lose-a-voucher.md) rules out `paid`, but not `unknown`. That answer was not built.
