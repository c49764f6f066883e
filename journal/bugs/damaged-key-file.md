# A damaged key file was another wallet

**Found by** a tester of the ledger's and the wallet's tools.

**Symptom.** With one flipped bit in `identity.key`, `phrase` and `address` printed those of another wallet, and the node blamed its store.

**Cause.** The file held the seed alone, and any 32 bytes are a seed.

**Fix.** Version 2 of the file also holds the public key, and every read compares the two. A file of version 1 is compared with the certificates and the credential in `channels.bin`.
The node rewrites it as version 2 once the store has confirmed the key. The error about a foreign store names `identity.key` too.
`ledger.key` needs no change: the database holds its public key, and the ledger refuses any other.

**Cost.** Earlier releases cannot read version 2. Until its first start, a version 1 home with no channel and no credential has nothing that `phrase` could compare its key with.

**Tests.** `tests/wallet/key_file.rs`.

**No fix exists for a home that has never started.** Its only copy of the key is the seed. With one bit flipped, its files equal those of an intact home that drew the other seed, whose phrase must be printed.
A home that has only a store to compare with is checked at its next start.

**Expected to fail:** `damaged_key_of_version_1_is_detected_without_a_channel`.
