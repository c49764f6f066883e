# Migration from format version 1

**Problem.** Stored types were about to change in several places at once, and postcard has no field names: a changed type
misreads old bytes or fails at a user's first start. The one fixture was an idle home.

| option | verdict |
| --- | --- |
| Only ever append to the encodings | No new field is possible, and nothing catches a slip. |
| A self-describing format | Signatures cover the postcard bytes, so both would be needed. |
| Frozen copies with hand-written conversions | Right, but every field is written three times. |
| Frozen copies, converted by name by a macro | Chosen. A new variant needs nothing, and a new field fails to compile. |

Signed values cannot be converted, since the peer's signature covers their bytes. A state that uses no new feature keeps its
encoding, and the fixture's resumes verify the old signatures.

The fixture is a town that release 0.1.0 left on real processes, with four payments at different stages and a running dispute.
It was made under a clock 100 years ahead: a ledger's time never decreases, so the dispute is still running whenever a test opens it.

| file | migrated | why |
| --- | --- | --- |
| store | copied to a new file, which replaces the old | The new file starts with a log. One transaction in place came first, and worked. |
| channel list, ledger records | read in either version, written in the new | Each is replaced atomically anyway. |

**A test that was wrong.** The ledger's stored records were compared with those of freshly built locks. It failed when the
sealed payload gained a field, which changes nothing stored. It now replays the stored locks.
