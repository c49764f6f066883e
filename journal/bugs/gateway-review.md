# Faults in the syncs through gateways

Found by a code review of [the design](../decisions/ledger-over-the-mesh.md). Each test failed before its fix.

| fault | cause | fix | test |
| --- | --- | --- | --- |
| A frozen channel did not close, although one end reached the ledger daily. | That end was a phone whose connection lay out of its peer's range. A phone offered itself only while it was online, or after it had served. | An end that has taken a close to the ledger offers itself to the other end, and expects a window for it. | `peer_carries_a_close_to_a_connection_elsewhere` |
| A device without an account could keep a node from every honest gateway, which loses money after 30 days. | A claimed connection and a new key both ranked above a gateway that had stored a request. | Every third unanswered request goes to the gateway that has waited longest. A new key waits behind the known ones. | `gateways_that_never_answer_do_not_get_every_request` |
| Any relay of an announcement could delete its gateway. | The age in an offer is not signed. | A later announcement is at most as old as the known one. | `false_age_of_a_relayed_announcement_removes_no_gateway` |
| A proposal was reported as rejected, and later took 60.00 from the account. | A direct sync took over a second, so a gateway got a second sync with a higher sequence. The rejection of the first did not void it. | A rejection is final only once the ledger has seen the sequence of the last forwarded sync. | `rejected_proposal_is_not_delivered_later` |
| A withdrawal answered that nothing was sent, and removed the queued proposal that a gateway could still deliver. | The request that replaces another lost the mark that a gateway has it. | It inherits the mark. | `withdrawal_stays_queued_while_a_forgotten_gateway_may_hold_the_proposal` |
| A proposal was reported as rejected, and a direct sync that was still running then took 60.00. | The fix above counted only forwarded syncs. | It counts every signed sync. | `rejected_proposal_is_not_applied_by_a_running_direct_sync` |
| A refill was reported as refused, and later took 60.00 from the account. | As for the proposal, but the engine decides refills. | The refill stays queued until the ledger has seen the highest signed sequence, direct or forwarded. | `refused_refill_is_not_delivered_later` |

The last two fixes have a cost. A failed direct sync also raises the sequence, so a node that only ever gets a gateway's stored answers shows an unaffordable proposal or refill as queued, not as refused.

**A false limit.** The promises counted the 30 days from the last answer. A gateway that passes one sync on day 29 of a dispute, and the next on day 32, makes the old state stand
(`old_state_stands_unless_a_second_sync_arrives_within_the_window`). The text now counts from the last request that left nothing to send. The behavior is unchanged.

**What remains.** Beside a dishonest gateway that always claimed a connection, a phone got a view in these windows of two minutes of an honest one, over five start times:

| the dishonest gateway | window |
| --- | --- |
| drops requests, or replays answers | 1 |
| claims to have lost its connection | 1 to 3 |
| delivers each request, and claims a rejection | 2 to 5 |

The likely cause of the last is the backoff of up to 10 minutes after a rejection, in which the phone has no outstanding request. One request for each gateway would avoid that.

**200 residents** ([traced later](incomplete-stored-map.md)). The test in network namespaces gave the visitor `queued` inside a window in four of six runs with 200 residents, about 20 s after their boot.

- Wrong guess: the residents use up the quota of strangers. They send no sync, and a separate quota for actions changed nothing, so it was not kept.
- Wrong guess: the residents' kiosk pauses its links. Two traced failures had no pause.
- In both, that kiosk got the announcement and the offers, but neither its request nor the visitor's reached the gateway within 10 s. The kiosk between them got its answer at once.
- Ten variants of that town on the virtual clock do not fail. The kiosk's map and its drop counts are the next things to log.

**Two replaced tests, checked by a second code review.** The burst test adds four seeds, after seed 1 gave 0.747 against a limit of 0.75. Over seeds 1 to 12 the ratio has a mean of 0.818 (standard deviation 0.026)
before the gateways and 0.817 (0.038) with them, so the test stands. The audit had allowed any deposit up to the final one, which hid a refill that nothing justified. It again requires constant totals, with the refill policy off.
