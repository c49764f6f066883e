# Funding locks in the channel state

**Problem.** Every update cloned, hashed and stored the whole state, and a resume sent it. That suits 64 locks that live for
seconds. Funding locks live for days, and a kiosk's channel holds thousands: 5,000 are 0.7 MB, and 1.8 MB with claims. Signed
states of format version 1 also had to stay valid.

## The commitment

| option | verdict |
| --- | --- |
| XOR or a sum of the locks' hashes | No. A peer chooses its locks, and can solve for a colliding set. |
| A lattice or curve multiset hash | Constant time, but it proves nothing about a part, so a wiped end could check its download only at the end, and a restored one could not find what differs. |
| A sparse Merkle tree over 64-bit indices | 64 hashes per change. |
| A binary Patricia trie over the indices, with shared nodes | Chosen. About 13 hashes per change at 5,000 locks, computed once per list. Comparing two versions skips shared nodes, and that one difference drives the store writes and every index. |

No crate was tried: the trie needs pruned subtrees and sums in its nodes, which general persistent maps do not expose.
By `cargo run --release -p meshpay-conformance --example channel_benchmark`, 5,000 locks add at most 5 bytes to an update,
no measurable time to an ordinary payment, and about 15 µs to a redeem.

**Staying at version 1.** Two choices make a state without funding locks encode exactly as before, so there is no second
hash and no migration. The close flag became an enum whose first two variants encode like the Boolean. And both kinds of lock
share one index counter; a second counter would have stayed in the state after the last funding lock had gone.

## The resume

A snapshot carries the roots. Only an end that must adopt the peer's copy asks for leaves, in the handshake that it repeats
anyway, so there is no new message or timer. Its own old signature covers the root, which authenticates every page, and it
fills equal subtrees from its old copy. The cost is one more round trip after a disk loss even for a single lock, and 167 in
sequence for 5,000. Pages in parallel were not built: carriers would replace one page by the next, and the case is rare.

Onions doubled a lock to 245 bytes, and each page repeated the snapshot with its list, so a message grew to 16,124 bytes. The limit of its test was first
raised from 8,000, which was wrong. A page of 30 locks now travels alone, and its receiver puts it into the snapshot that it has kept.

## When to redeem

A channel end has one pending list. A list that holds only claims therefore blocks that end's next lock for a round trip,
which takes minutes where messages are carried.

| option | verdict |
| --- | --- |
| Redeem at once | The baseline: `max_redeem_delay_s = 0`. |
| Wait for a multiple of the last round trip | Rejected on paper. After an outage the last round trip is the outage, so a channel would wait longest just when its peer is back. |
| Wait for a list that is sent anyway, a live route, or 30 minutes | Chosen. |

`scattered-days` with 400 nodes, seed 1, the first ten hours, one run each:

| `max_redeem_delay_s` | counter payments on time | remote payments on time | bytes per channel hop |
| --- | --- | --- | --- |
| 0 | 16.6% | 57.0% | 4,352 |
| 1,800 | 16.9% | 57.9% | 4,281 |

The gain is no larger than the noise of one run. That day has about 230 payments by voucher and 2,500 funding attempts, so
the lists that add and end funding locks block far more than redeems do, and those are not deferred. Later days, with most
payments by voucher, were not measured.

The first rule also held claims back from a reachable peer while any incoming lock was open, since that lock would soon need a
list. A lock toward an absent payee stays open for hours, and kept a redeem waiting in the demo. That wait is now 3 s at most.

The price is exposure: until it is redeemed, a claim is on the two ends' disks only.

## Channels at a kiosk

The benchmark also showed the relay's time growing with its *channels*. A channel with a queued lock was looked at on every
input, and each resume scanned all channels. Queues now have timers, and the scan covers only channels with an open lock.
With a tenth of the peers switched off and a lock queued for each, three alternating runs gave, in µs:

| | 100 channels | 4,000 channels |
| --- | --- | --- |
| payment, before | 625 to 654 | 2,364 to 2,719 |
| payment, after | 489 to 567 | 496 to 547 |
| reboot per channel, before | 201 to 515 | 496 to 523 |
| reboot per channel, after | 184 to 415 | 193 to 211 |
