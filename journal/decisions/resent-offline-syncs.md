# An offline node sends its last sync again

## The problem

A kiosk without a connection tries it every minute, and every 15 s while it holds requests of others. For each attempt it scanned its channels and signed a new sync.
That was 3.9 of the 28 ms of long inputs in each simulated second of a [full-size storm](simulator-regions.md), before the scans were [shortened](../measurements/node-computation.md), and it goes on all night.

## The options

| option | result |
| --- | --- |
| Try less often | Not built. A kiosk would miss short windows. |
| Test the connection first | Not built. It changes every driver, and adds a round trip. |
| Send an empty sync as the test, and discard its answer | Not built. The ledger counts each sync as having shown the node its disputes (L2a). |
| Send the previous request again, with a new ticket | Unsafe. A host on the path may have delivered an earlier attempt, and can return that old view as an exact time (U4). |
| Send the previous request again, with its old ticket | Chosen. To the engine it is a request that a gateway has held, which the models cover. |

A request is signed anew after an hour, after any view, and when a client, a peer or the engine asks for a sync. One that changes a proposal or a refill is never sent twice, since the ledger rejects a second delivery.

## The result

In `offline_kiosk_tries_every_minute_and_signs_once_an_hour`, three hours take 180 attempts and 3 signed requests instead of 180. The simulator's time was not measured by itself.
The attempts are as frequent as before, so the node notices its connection as early. The cost is one more sync when the connection returns, 250 ms after the first.
