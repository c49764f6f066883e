# One signature per channel message

## Problem

A channel hop crosses about ten radio links, so every byte and message of an update is paid ten times. The
budget was 950 bytes per hop, payer-payee messages included.

## Decisions

Sizes are computed from the encodings, for a 4-hop payment.

| decision | saves per hop |
| --- | --- |
| One signature covers the committed state *and* the pending list, so a reply that also proposes is signed once. | 64 B on the last hop |
| An end whose own list was empty expects no reply: the peer's signed list already fixes the result. | 2 messages of about 125 B |
| Drops of settled locks ride on the next list that is sent anyway. | 2 messages of about 125 B |
| An update echoes one token. The sender's own token and the channel id appear only in the resume. | 16 B per message |
| The sender's key is left out of first transmissions, since the receiver nearly always knows it. | 32 B per message |
| Secrets and their hashes have 20 bytes. Only preimage resistance matters: two secrets for one hash would settle the same locks. The terms hash must resist collisions and keeps 32. | 24 B |
| Amount, deadline and hash are not repeated in the sealed payload; the terms hash binds them. | 27 B |

The price of late drops is that an idle channel stores its last settled lock, about 350 B, and sends it in a
resume. It also has a benefit that was not planned: a payer or payee that lost its disk rebuilds its last
payment and receipt from it.

## The terms are authenticated, not signed

A count of all messages in 15 minutes of a 1,260-node town (1,069 B per hop) showed where the rest went:

| message | bytes per settled hop | size |
| --- | --- | --- |
| new lock, 1.26 per settled hop | 457 | 363 B |
| settlement | 194 | 193 B |
| countersignature | 177 | 105 B |
| retransmitted lock | 114 | 397 B |
| accept, secret and receipt | 106 | 129, 70 and 142 B |
| release | 27 | 111 B |

The lock carried the payer's signature of the terms inside a payload that was already encrypted with the
pair's key and bound to the terms hash. The only reader is the payee, and the authentication tag tells it
the same thing: nobody but the payer, or the payee itself, made these terms. A signature would add proof
toward third parties, which no rule uses; a receipt is the payee's statement. Dropping it takes 64 B off
every lock and one signature and verification off every attempt. This changes rule P4, so the tests of
altered terms and the model check of route tampering cover it. Accepts, refusals and receipts stay signed.

## A stateless challenge

The first idea for the resume stored one candidate token per channel, redrawn whenever a new boot nonce
appeared. A carrier that replays one old message could then keep displacing the candidate of the live peer.
The token is now a keyed hash of the peer's nonce and a session counter, like a SYN cookie. A challenge
stores nothing, and the counter voids all other outstanding challenges when one is answered.

## Every channel is fenced at every boot

At first a relay asked for a fence only when a recovered lock needed one, which made the common boot cheaper
by one exchange per channel. The fault search (seed 230) showed that this breaks the lock bound: a relay
with an old disk learns of the lock from its *upstream* resume, so it needed exchanges upstream, downstream
and upstream again, one more than the path order allows. The fence now rides on the last message of every
resume.

## The reply never carries operations of its own

When the peer's list arrives, an end could merge its own waiting operations into the same version. It merges
an empty list and proposes them for the next version in the same message instead. The message count is equal,
and lists are then built in exactly one place, the flush before a commit.
