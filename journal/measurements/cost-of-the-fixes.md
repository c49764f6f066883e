# What the fixes after 0.3 cost in three towns

Percent of the offered payments that were on time, at the counter / remote. One simulation each, with default settings and no violation. The towns are from another generator.
The fixes were measured together, not one by one. The last column has all of them, also those whose files say that the towns were not run.

| town | a627776 | 7e05175 | 33f6f24 | dae7faa | 209344f | 4239f2c |
| --- | --- | --- | --- | --- | --- | --- |
| `prepared` | 68.69 / 22.68 | 68.62 / 22.81 | 68.48 / 22.68 | 68.69 / 22.54 | 68.69 / 22.54 | 68.55 / 22.54 |
| `outage` | 82.26 / 78.81 | 82.16 / 78.89 | 82.16 / 78.89 | 82.63 / 79.20 | 82.36 / 79.04 | 82.33 / 79.12 |
| `burst` | 87.58 / 57.52 | 87.46 / 57.62 | 87.46 / 57.62 | 87.15 / 57.83 | 87.89 / 57.09 | 87.41 / 58.04 |

## A seed that fails

Of the 20,000 seeds from 92000000 at 33f6f24, seed 92002295 fails. Both ends of one channel lose their disks with no exchange in between, which is outside the guarantee. A lock of 9 cents
then stays open through the drain, so the ledger has paid out 9 cents less than the channel's total. The checker does not excuse that. It is [fixed since](../bugs/reverted-settlement.md).
