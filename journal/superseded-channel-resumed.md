# Two restored ends resumed a channel that was paid out

**Found by** a tester's record of random faults. **Still open**, without a test.

**Symptom.** After a refill, one end lost its disk and learned the new channel from its peer. The peer then returned to a copy from before the payout. Without the ledger, both resumed the old channel at version 0.
The record has no payment on it: the peer's copy showed it as closing, and a node offers locks only on its newest channel.

**Cause.** The first end takes the old certificate as that of an open channel, although it knows the successor. It sends the successor's certificate only while it does not know the old channel.
By the code, a peer whose copy precedes the close, and that loses that certificate, can pay on the old channel. Both ends have then lost their disks.

**Tried.** On real processes with one restore of each end, the peer learned the successor and its payment held. A change to `select_channel` answered each message for a superseded channel with the successor's certificate.
Its test restored the peer twice, to discard the certificate, but did not finish with or without the change; with it, no channel of the peer opened. The cause is unknown, so the change was dropped.
