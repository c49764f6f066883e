# One unsigned request took 1.5 GiB at the ledger

**Found by** a tester of the mesh and the ledger's socket.

**Symptom.** A request of 16 MB, with no account or signature, made the ledger hold 1,509 MiB before it was rejected.

**Cause.** One byte decodes to an operation of 96 bytes. The limits on lists were checked after decoding, and the budget of the connections counted encoded bytes.

**Fix.** The codec deducts every element of a sequence or map from one budget while it decodes: 8 MiB plus twice the input's length. That covers the ledger's requests and responses,
and the messages of nodes, mesh and routing. Requests wait encoded, so the ledger holds one decoded request at a time. Responses above 256 KiB now count against the connections' budget too.

**Rejected.** A limit on each sequence. The limits multiply: 16,384 actions with lists of 834 operations fill a request just as well.

**Cost.** The commit thread now also decodes and encodes. A ledger whose budget is used up drops a large response, and the node repeats its visit.

**Tests.** `request_that_decodes_to_many_times_its_size_is_refused` and `nested_sequences_share_one_memory_limit`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
