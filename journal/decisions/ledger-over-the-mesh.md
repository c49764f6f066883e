# Ledger syncs over the mesh

## Problem

Without its own connection to the ledger, a node could only close a channel, through the other end ([the close proxy](../bugs/close-by-proxy.md)). A visitor got no channel, no new money entered the town, and a vendor's full channel stayed full,
even where one kiosk had a satellite link for ten minutes a day.

## Decision

Every node that reaches the ledger forwards the ordinary signed syncs of others, sealed for the ledger's key ([design](../../docs/internals/uplink.md)). The transport does not know the actions, so the refill needed no change to it.
The proxy is deleted: `Forward`, `CloseActions`, `CloseResult`, and the freeze that followed a failed attempt.

## What the first design had, and the built one does not

| planned | built | why that is enough |
| --- | --- | --- |
| views ordered by the ledger's revision | the first answer voids every outstanding request | It needs no number that stays comparable across a recovery of the ledger. |
| pages and deltas of the channel list | a request names the listings that the node has, by salted 6-byte hashes | The signature still covers the whole list. A kiosk with 100 channels needs 1,402 bytes for request and answer, and the mesh already had fragments. |
| an expiry in each proposal, and a stored answer for a repeated sync | a later sync's sequence number voids a held one | The ledger already had that rule. After a refusal the node signs again. |
| a consent rule for peers that reach the ledger through a gateway | none | The existing rule does not depend on who reaches the ledger. |
| a time is exact after a round trip of 60 s | 25 s | The warning about a wrong clock starts at 30 s. |
| gateways announce their next window | they announce the current one | A gateway does not know its next window, and it stores requests until then. |

## Finding a gateway

| option | objection |
| --- | --- |
| a flag in each kiosk's record | Every kiosk changes its record as the outage begins, when the mesh is busiest. |
| nodes without a connection ask periodically | It costs frames in a town that has no uplink. |
| a bit in the mesh's route offers | The mesh would have to know about the ledger. |
| **announcements that connected nodes ignore; phones ask on demand** | A phone without work does not notice a window, so its peer sends it a hint. |

## Checks

The `gateway-*` models run the real engine with a gateway that drops, delays, repeats, reorders and forges. Each planted defect removes one rule:

| defect | rule | model | violation |
| --- | --- | --- | --- |
| `AnyViewNonce` | U1 | `gateway-restored-list` | `WrongBalance` |
| `AnyViewOrder` | U3 | `gateway-order` | `LedgerTakenForOld` |
| `ExactDelayedTime` | U4 | `gateway-order` | `WrongTime` |
| `FileAfterRelease` | L10a | `gateway-release` | `WrongBalance` |

Without U3 no model lost money. A written test shows the outdated balance that it allows. U2, U5 and discovery have tests and the fault search, but no model.

## Wrong guesses

- A requester replaced a request that had been silent for long. That discarded the answer which the gateway had stored in its window. It now asks for the answer first.
- A neighbor that had not yet noticed the outage took a request, and `sync` said `queued` in a town without any uplink. Such a node now says that it expects no window.
- That reply then made a rebooted gateway look like one without a window.

## Costs

- A wallet restored from its phrase alone has no pinned ledger key. It could close through its peer, and now needs `ledger_key` first. The proxy did not need the key, because its results were not trusted.
- A command that finds neither the ledger nor a gateway fails 3 s later than before.
- A kiosk without a connection tries it every minute.
