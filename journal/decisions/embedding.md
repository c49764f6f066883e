# A runtime under the daemon

## Problem

An app could not run a node. The only entry point installed signal handlers, served HTTP, read the key from a file and
took one link driver. A second start failed with `AddrInUse`, because the API's task was aborted but not awaited. The
wallet's logic, such as waiting for an invoice or summing takings, was in the HTTP handlers.

## Decisions

Only the chosen options were built.

| Subject | Options | Choice, and why |
| --- | --- | --- |
| The app's interface | HTTP on loopback; JSON strings over FFI; typed records | Typed records. HTTP needs a port that other apps can reach, and strings leave every app to write the types |
| The records | A second set in the bindings crate; derives on the API's types, behind a feature | Derives. A new field reaches HTTP and every language at once. The cost is one attribute per type, and a runtime that is compiled twice in the workspace |
| Calls | Foreign futures; blocking | Blocking. They need no coroutine library, and a wallet makes few calls |
| The link interface | `LinkDriver` as a foreign trait; a queue | A queue. `LinkDriver` is polled for every event, and each poll would cross the language boundary. A radio's callbacks push from any thread, and the node calls out only to send |
| Several drivers | A list of boxed drivers; a generic pair | A pair. `LinkDriver` returns `impl Future`, so boxing it would have changed the documented trait. The pair renumbers links, and drops the events of one that is not up |

A call that reads takes up to 0.3 ms less than over HTTP. One that writes waits for the same sync either way
(`docs/guide/embedding.md`).
