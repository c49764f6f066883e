# Tests that had been loosened

**Found by** a code review.

| test | finding | now |
| --- | --- | --- |
| `flood_from_an_uncertified_neighbor_is_demoted_and_limited` | Its range went from 160..=180 to 56..=180 with a new quota, and then to 100..=120. | Unchanged: the range is as narrow as at first, and admits less of the flood. |
| `proof_timeout_fires_before_a_longer_one_that_started_earlier` | The commit that widened that range deleted this test without a word. | Restored. It passes. |
| `the_record_of_a_minor_change_is_delayed` | It counted frames in place of delivery and hops. | It asserts the frames, and that a delivery takes 10 hops before the record and 9 after it. Its first form saved three links, which is no longer a minor change. |
| The audit's rule for an isolated payer | It exempted every command. | A command that returns while its payer is isolated must not have paid. Its own deadline is not known, as it counts from the start of its process. |
| The audit's drill with a paused payee | It repeats its set-up up to ten times, after a sleep. | Unchanged: each repeat asserts the relay's right refusal, and the drill's own assertions run once. |
| The episodes' rule for a failed id | No plain repeat followed a failure at a payer that ever lost its disk. | Only a failure that a restored backup lacks is exempt, until the payer reports it again. A new episode with an empty disk fails on release 0.3. |
| `old_store_claims_the_part_of_a_saved_payment_without_its_relay` | It passed on any of three attempts, since it guessed when the secrets had arrived. | One attempt, which waits until the payee's store holds them. |
| `run_ends_at_the_limit_of_unfinished_payments` | It ran the batch again after an expired request. | One run. Its first form needed the node to take a request within 4 s, so `--timeout` is now 30 s. It fails on release 0.3. |
| `payment_is_saved_during_a_flood_of_requests_without_the_token` | Only a timeout of 5 s showed the flood. | The timeout is 60 s, and the test counts the responses. A second test isolates the throttle. Both fail on release 0.3. |
| The model `image-without-a-channel` | Only a lookup by id counted as a denial. | A payee's `complete` history counts too ([the fix](payee-history-of-a-disk-image.md)). |
