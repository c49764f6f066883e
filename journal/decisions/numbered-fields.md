# Stored records have numbered fields (format 5)

**Problem.** Postcard identifies a field by its position, so a stored type could not gain a field. A design review counted 56 store keys, of which about 20 were
only one more field of a channel, payment, invoice or reservation. One list was hidden behind a zero. The migration of format 1 produced the current types, so each
change of those changed it too.

| option | verdict |
| --- | --- |
| A self-describing serde format, with field names | No annotations, but renaming a field silently loses data, and the names cost bytes in every commit. The hand-written encodings of signed types work only in postcard. Not built. |
| `prost` | Needs a second set of types with protobuf's scalars, and conversions for each. Not built. |
| `minicbor`, structs as maps | One more byte for each field. Not built. |
| `minicbor`, structs as arrays | Chosen. It derives on the existing types, and a field without a number does not compile. A deleted field costs one byte. |

Signed values are embedded as byte strings with their postcard encoding, since signatures cover those bytes.

**Cost.** Median size and encoding time of the distinct record sizes that the conformance tests wrote (test profile, best of five runs of 50, on a loaded machine):

| record | bytes, format 4 | bytes, format 5 | ns, format 4 | ns, format 5 |
| --- | ---: | ---: | ---: | ---: |
| channel | 640 | 647 | 1,692 | 1,888 |
| active payment | 104 | 118 | 468 | 322 |
| final payment | 275 | 287 | 882 | 871 |
| incoming payment | 191 | 194 | 364 | 403 |
| history entry | 270 | 283 | 679 | 764 |
| reservation at its funder | 400 | 410 | 1,279 | 1,362 |
| channel list | 1,116 | 1,144 | 2,684 | 3,370 |
| channel at the ledger | 852 | 872 | 2,536 | 3,410 |

A commit still writes one page of 4 KiB. The simulator's history was byte-identical before and after, for the six fault-search seeds that were compared.

**The migration produces bytes, not current types.** Each frozen type of format 4 decodes from postcard and encodes in format 5, with its field indices as numbers.
A current type then reads that like any other record. So a field or key can be deleted without touching the migration. Format 1 converts to the frozen types of format 4.

| data | when it is converted | why |
| --- | --- | --- |
| store | at the first start, into a new file that replaces the old one | Several keys merge into one record, which a read of one key cannot do. A crash leaves the old file whole. |
| channel list, ledger records | when read | Each is replaced atomically, and no keys merge. |

**How the frozen types were checked.** A temporary build encoded every record of the conformance and ledger tests in both formats, and compared the conversion of the first with
the second. All 4,806 samples agreed, apart from omitted trailing nulls. They covered 51 of the 56 keys and 25 of the 28 ledger records; the others have hand-written samples. A selection is kept as golden bytes.

**A surprise.** The first fixture of format 4 lost its channel proposal, also under the old binary. Format 4 records the inode of a marker file, so any unpacked archive is a restored backup.
The tests now write the unpacked markers' digests into the old files, which makes the test an upgrade in place.
