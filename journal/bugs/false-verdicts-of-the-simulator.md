# The simulator called promises broken that correct nodes had kept

**Found by** testers at the system's limits.

| symptom | cause | fix |
| --- | --- | --- |
| Promise 3 was "broken" with `--random-batteries`. | The checker took a contact for a link, although a leaf had turned its radio off. | The history has a `radio` record, and such a time interrupts an exchange. Only a device that reports a battery gets the record, so a radio that stays off in any other still breaks the promise. |
| Promise 1 or 2 was "broken" with `--set grace_period_s`. | The checker computed the default period. | The header has the setting. |
| Promise 3 was "broken" with frames of 20 bytes and a long connection interval. | An exchange allowed one round trip for each message, but a link sends nine frames in one. | It allows a round trip for each window. The default link's allowance is unchanged. |
| `check` called promises 1 and 4 "broken" after `--skip-drain`. | The rules ran without their drain. | `check` refuses that history, and names the option. |
| The report said "at most 3 payments in flight" for 40. | It took the largest average of 720 periods. | It takes the largest value of any instant, also for the locked and the reserved share. |

**Cost.** The report sorts the starts and ends of all locks. The peaks of earlier reports are lower than the true ones.

**Tests.** `tests/sim/verdicts.rs`.
